# A second bad machine made an audit end a right stream

Rank 2, fixed. No release had it.

**Found by** a model on real processes: with two bad workers, three of 22 streams ended with `diverged` although their delivered tokens were right.
With a second bad core in a third of its seeds, the simulator showed it in 10 of 400, first in `--bad-core --replay 38`.

**Cause.** After a conviction each stream was computed once more, and the first difference ended it. That is one computation against another, and the new one was the spoiled one.

**Fix.** A difference now only opens the question. The stream is computed again under names that no other computation has, until two outcomes agree, down to the hidden state's bits.
It is ended no sooner than 8 s after the first difference, so that audits can find a machine that errs alike each time. [The design](../audits.md#a-second-bad-machine) has the options.

With a large model a node may take no sample in 8 s, so each further computation also has every node take fresh ones. A steady fault is then convicted, or its two holders get no work, before the stream can end.

**What no check can do.** If a machine that no audit can find repeats one error in every computation, the stream still ends. That takes a part's only holder, or a fault in only some rows. Its next tokens would have come from the same machines, so an error is the safer outcome.

**Tests.** The simulator's rule "diverged though right", `StreamChecksTest`, `CheckedStreamTest.EachFurtherComputationIsAudited` and `AuditorTest.AHubCanHaveASampleTakenThatIsNotDueForLong`.
