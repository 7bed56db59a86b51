# A backup succeeded on a coordinator that lacked streams

Rank 1, fixed.

Found in a check by a model. With a coordinator that could not write, every step succeeded, and the restore
lost 20 of 25 answers.

Any majority saves a stream, so one folder may lack any number. The block now restarts the coordinator, and `moehub
wait` returns only when that coordinator says that it has merged from every peer and saved the result. The status also
shows a full or damaged disk while a coordinator is drained.

It costs a second restart, and a backup fails while any coordinator is away and not declared lost. A group of three
never could spare a second coordinator. In a larger one the manual now says to declare the absent one lost: without
`--accept-loss` that ends the wait only once a majority of intact disks has been read, and it lapses by itself.
`test_five_coordinators_are_backed_up_while_one_is_away` in `tests/cluster/saved_streams/test_backup_with_one_away.py` shows that.

Test: `test_a_backup_has_the_streams_that_its_coordinator_had_missed` in `tests/cluster/saved_streams/test_backup.py`.
