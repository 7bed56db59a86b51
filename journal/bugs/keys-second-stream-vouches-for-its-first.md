# A key's second stream vouched for its erased first one

Rank 2, fixed.

The simulator found it with `--long-faults`, in seed 19021. A coordinator missed a `DELETE` and was suspended with the stream
open, until the erasure had lapsed and the key had begun a second stream. On waking it opened the erased stream for a new
client, which then saw two `created` times. It was not tried on real processes.

**Cause.** Before a client joins an open stream, a majority must say that it still runs. That question named only the id, so
the peers answered for the second stream.

**Fix.** The question carries a keyed stream's times, and a peer that holds the key's other stream does not answer.

**Cost.** Three more numbers in that message.

**Test.** `Strays.AKeysSecondStreamDoesNotVouchForItsFirst`.

**Guessed wrongly.** Seed 15364 broke the same rule, and was taken for the same bug. These were the only two failures in seeds 1 to 30,000, before the fix.
There the stream expired while one of its two holders was suspended and the other's disk was rolled back, so no erasure was left in reach.
Its deadline was at 7.25 s, the attempt that readers saw was saved with a retention of 5 s, and a retry began it anew at 19.51 s.
[The API](../../docs/using/clients.md#idempotency-keys) refuses a key only "until the stream's deadline plus its retention", so the checker was wrong: it demanded 30 s.

`Clients::note_life` now allows a second stream only if it was created after the first one's own deadline plus its own retention, and only in a run that has
damaged a disk. It first checks all that was seen of the first. Taking the shortest retention of the run would have been wrong: another coordinator's was 20 s,
and had its attempt been the one that was shown, this seed would have been a real bug.
