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

**Guessed wrongly.** Seed 15364 breaks the same rule, and was taken for the same bug. There the stream expired while one of
its two holders was suspended and the other's disk was rolled back, so no erasure was left in reach. A retry began it anew 7 s
after its deadline plus its retention, which [the API](../../docs/api.md#resuming) allows. The simulator expects a key to be refused
for 30 s once its stream has tokens, so `moehub_sim --long-faults --replay 15364` still fails. These were the only two
failures in seeds 1 to 30,000, before the fix.
