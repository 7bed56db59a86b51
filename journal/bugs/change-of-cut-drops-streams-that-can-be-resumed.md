# The last step of a change deleted streams that were still within their life

Rank 1, fixed.

Two testers, both models, found it on real processes: one of upkeep and one of several groups. After the advised wait of `retention_s`, a resumed
answer gave 404 with half of its retention left, and the retry of an erased request ran again.

**Cause.** The command counted only the streams that were being computed, and the manual's wait was short by `deadline_s`.

**Fix.** The command [closes the group](usage-falls-after-group-remove.md), and waits until no coordinator holds a record or an erasure that bars a
key. `--lose-streams` gives them up outright. A group that is given up shows none of its streams, which also ends a case that was seen once: a
`DELETE` got 200 at a node with the new file while another still served the stream.

**Cost.** The last step takes up to `deadline_s` longer. A script that removes a group straight after using it needs the new flag.

**Test.** `test_the_last_step_waits_for_a_parked_stream_its_retention_and_an_erased_ones_key`.
