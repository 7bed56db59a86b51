# Workers that gave up the span never ran it again

Rank 3, fixed.

Found in [the full-size run](../where-the-time-goes.md), where only 9 of 15 workers were runners.

**Seen.** All 15 workers loaded the span. Six then dropped it, took more shards, and idled for three quarters of every round from then on.

**Cause.** Any absence of more than `restore_after_s` does it, and at a start so does a host that is that much later than the others. The workers that are there must then hold two copies of every shard.
Where memory is tight, the placement found room by dropping the span, since all but two of its copies counted as extra. That is right while the others are away. But a worker joined a team only if the span fitted
into its free room, and third copies of shards filled that room first. No move ever gave a shard up for a span. With the run's cluster file, and seven workers 20 s late, the simulated group ends with 10 runners.
The run's own start times were not kept, so this is the cause that reproduces it, not one that was observed there.

A second fault made it commoner. Room was made on the first seat that had any extra copy, the span included, although another seat could have given up a third copy of a shard.

**Fix.** A worker leaves its team only when neither extra shards nor handing shards on can make the room. Once the group has settled, a worker outside every team takes a span in place of its extra copies.
If it has too few, others first copy its shards in place of theirs. No part falls below two copies meanwhile.

**Limit.** A worker stays outside if no other has room for even one more copy of its shards.

**Test.** `tests/unit/membership/teams_test.cc` lets random workers come and go in tight groups. Without the fix, about half of its seeds end with too few runners.
