# `created` was 0 when the `Idempotency-Key` was not a version 7 UUID

Rank 2, fixed.

A check by a model got 1970 from all three APIs with a version 4 UUID, the usual kind of key.

**Cause.** Two coordinators could save attempts with one key at once, and acknowledge each before the copies met. So every attempt
had to make the same request, which could tell no time but the key's.

**Fix.** Each attempt tells its own time, and the coordinators [choose one attempt](../replication-without-a-leader.md#idempotency-keys) before any is shown or computed.
The id and the seed still leave the time out. The vote is the one that a record already has for its ending: an attempt is saved together with a first
promise, and the request goes with the highest acceptance. Nothing new is stored. A stream of an earlier release keeps its 0, since its
request outranks an attempt that no ballot has proposed.

Two other designs were dropped on paper. The round that asks a majority for the key saves nothing, so a coordinator that restarts would forget a time
that it had agreed to. A saved time for each key, apart from the record, would need its own expiry, repair and bound, and a second parse after the vote.

**Cost.** A new request with a key takes a second round trip and commit before it is acknowledged, within the same 3 s. Its stream's reports are 16 bytes longer.
The choices of one request are streams of their own, so they can differ in `created` if different attempts began them.

**Limit.** If a whole disk is put back to before a stream, [nobody in reach notices](../proved-disks.md#what-no-design-can-do), and the only other coordinator that has it is away, a retry begins it again at a new time. The simulator
found that (1 seed in 13,000), and excuses it as it does that disk's endings. It was already outside the [assumptions](../../docs/guarantees.md#what-they-assume), and the answer
is the same. Those that are left cannot tell it from a new request, so only a time in the key avoids it.

**Tests.** `tests/cluster/one_ending/test_created.py`, and `Attempts` in `tests/unit/streams/attempts_test.cc`. In the simulator most keyed users now race attempts that
differ, and every reader must get the same one, unless the first stream has expired unclaimed and left its key free; the planted bug `show-an-attempt-before-it-is-chosen` shows that this can fail.
