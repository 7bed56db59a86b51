# Removing a model's last group did not wait for streams that a sibling group computed

Rank 2, fixed.

**Found by** a tester of upgrades, a model, on real processes before the release. A keyed response got 409 `wrong_model` 12 s into a retention of 45 s.

**Cause.** Streams too brief to be sampled were taken to have begun before the leaving group closed. With two groups to a model, they need not have.

**Fix and cost.** [Nothing is sampled any more](remove-goes-by-todays-retention.md).

**Test.** `ClosureTest.NamesTheModelOfEachStreamUntilItExpires`.
