# A steady fault in a part's only holder is not found

Rank 1, partly fixed.

**Found by** the models that wrote the audits, who listed it as a limit.

**Shows** While a part has one holder, a machine that errs alike each time gives wrong answers and is not convicted. The status only says that those layers depend on one machine.
It can also make the check after another machine's conviction end a right stream.

**Cause.** No other machine has the weights with which to repeat its samples.

**Fixed so far.** It repeats its own samples, which finds a fault that comes and goes, or that needs a large batch. It is found as soon as the part has a second holder.

**Left to try.** A node that holds nothing can already [read what a sample needs](../audits.md#a-third-opinion). An only holder could ask for that now and then, always for one layer, so that the witness fetches no more than that layer's files.
That was not built. It would fetch gigabytes of a large model just when the group is short of a worker and restoring its copy.

**Test.** `AuditorTest.ASteadyFaultInAPartsOnlyHolderIsFound` expects the failure. One of 5,000 `--bad-core` seeds met it too: 2230501165, on 75cdb490. One of two workers stayed down, and the other flipped the same bit in every picked token.
