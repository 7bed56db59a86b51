# Three seeds with long faults failed

Rank 2, fixed.

**Found by** the simulator, in `moehub_sim --long-faults --first 2000000 --seeds 10000` of 0.13.1. Each had a cause of its own.
Any change of a message gives a seed another course, so each cause has a direct test instead of its seed.

## 2009244: workers in step deadlocked

Two acknowledged streams got only `stalled`, though every part had a holder.

**Cause.** An expert server holds a tick until every runner that promised it has called. It gave up only on a runner that did not answer its questions.
One runner's own call was stuck behind a cut between workers. It went on answering with the same promise, so the server held every later call for ever.
The server still answered probes, so no other runner counted as stuck either.

| Option | Result |
|---|---|
| The runner lets each promise lapse after 64 times its patience | Passes the seed. But a server would still trust every runner to do so, and each new kind of promise would need it again |
| **The server holds no tick for over 64 times its patience** | Passes the seed, and holds whatever a runner says |

The bound is twice what a runner may rightly take between two layers. It is 0.3 s for a small model, and grows with the usual layer's time. A runner that is left behind only loses the shared read of its experts.

**Tests.** `Rendezvous.NoPromisesHoldATickBeyondTheBound` and `StreamsGoOnBesideARunnerThatNeverKeepsItsPromise`. Both fail without the bound.

## 2009990: a repeated request opened an erased stream

Two coordinators saved an erasure, and one of them was wiped. A lane repeated the request at the third, which had missed the erasure, and got an ending instead of 404.

**Cause.** A record with a random id opens without asking whether it is still kept, since nobody can have erased it yet. `Opener::is_new` took any submit of such a record for its creation.

**Fix.** Only the attempt that made the first copy skips the question. Asking only after submits that say they may be repeats also passes the seed, but rests on what the sender says.

**Test.** `Erasing.AMemberThatMissedItDoesNotTakeARepeatedRequestForANewOne`, which fails without the fix.

## 2009125: a wiped disk was suspected for good

Reads of acknowledged streams got 503 while one coordinator stayed down. A wiped disk had raised its write counter to the 293 that its peers remembered, and caught up.
After its next start, at 299, a worker recalled the old disk's 301. [The page on put-back disks](known-2-disk-put-back-unseen.md) has the fix.
