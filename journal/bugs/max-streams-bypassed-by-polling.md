# `--max-streams` was escaped by hanging up and polling

Rank 3, fixed.

A check by a model found it. A key with one stream kept twenty computing.

**Cause.** A snapshot took no slot, but the coordinator counted it as a reader.

**Fix.** A limited key's poll does not count as a reader. If it finds its stream unfinished and a slot is free, the lane
takes the slot and reads the stream until `reader_grace_s` after the last poll. Reading a stream for a follow-up or for its
input items never keeps it computing. Taking the slot before the poll was declined, since polling a finished stream would
then get the key's next prompt refused.

A stream still computes for `reader_grace_s` after its slot is freed.

**Cost.** Polling an unfinished stream takes a slot, so the key's next prompt can get 429.

**Test.** `ApiBounds.APollKeepsAStreamComputingOnlyWithASlot`.
