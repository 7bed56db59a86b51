# No spare stood in for a worker that kept dying while it loaded

Rank 3, fixed.

Found in a check by a model.

**Seen.** The worker's layers stayed on one machine, beside an idle spare.

**Cause.** Each start counted as the worker's return, so its assignment counted as copies. It also held up every other move.

**Fix.** The proposer calls a worker stuck if it has died while loading and not finished a load since, or if one load takes far too long. A stuck worker still gets parts, so that it can prove itself, but the rest is planned without it.

**Test.** `ASpareStandsInForAWorkerThatKeepsDyingWhileItLoads` and `ALoadThatHangsHoldsUpNoOtherMove`, in `tests/unit/membership/recovery_test.cc`.
