# After one restart with a peer away, streams could not be ended

Rank 2, fixed for a restart. After a reboot it is a limit.

**Known before, and shown in** a check by a model. With c2 down and c1 restarted, a cancel got 503 and was forgotten, and streams ran on past their deadline.

**Cause.** A restarted member cannot tell its disk from an old snapshot, so it cuts no older stream short until it has merged from every peer.

**Fix.** A page in the host's memory [proves the disk](../proved-disks.md) after a restart of the process, and the member becomes current without the peer.
That also takes [a worker that has run throughout](stale-page-lets-an-old-disk-end-streams.md). Without one, a restart counts as a reboot.

After a reboot the call for an ending is saved by one ballot whose value is "carry on", and nobody computes such a stream. It ends, at its saved length, when the peer returns or is declared lost.
`moehub declare-lost` [no longer gives up tokens unasked](known-9-declare-lost-gives-up-tokens.md).

**The limit.** Until then the cancel gets 503, readers get `stalled`, an unknown id gives 503, and `moehub erase` fails. The errors name `moehub declare-lost`.

No safe fix exists for that. c0 may have been cut off while c1 and c2 delivered more tokens, after which c1's snapshot was put back and c2 died. c0 and c1 then hold exactly what they hold after a plain reboot, write counters included.
Any length that they chose could lie below a delivered token. A mark of a clean stop on the disk does not help, since the snapshot has it too. Nor does c0's having heard that stop, since c1 may have run again in between.
A new `Idempotency-Key` is no different: it may be the retry of a stream that only c1 and c2 knew.

**Cost.** Such a stream used to run on to a whole answer, and now waits.

**Tests.** `tests/cluster/saved_streams/test_restarts.py` and `Restarts.*`. In the simulator a majority of proved disks gets no operator.
`test_a_cancel_that_must_wait_for_a_peer_stops_the_computing_and_is_kept` asserts the limit.
