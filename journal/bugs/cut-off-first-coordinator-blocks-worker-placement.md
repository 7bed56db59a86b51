# While the first coordinator was cut off from the workers, no restarted worker loaded

Rank 2, fixed.

Found in a check by a model.

**Seen.** Restarted workers stayed `loading`, until no holder of a part was left, although two coordinators reached them all.

**Cause.** The proposer was the first coordinator by name that saw a majority of coordinators. Workers played no part in that.

**Fix.** Each reports how many workers it reaches. One that has reached fewer than an able peer for a second stops proposing. The second keeps the role from changing hands at every worker's start. This missed [ties and spares](first-coordinator-cut-from-a-worker-blocks-its-use.md).

**Test.** `ACoordinatorThatIsCutOffFromTheWorkersLeavesThePlacementToAnother`, and the seeded `ServiceReturnsAfterRandomEditsRestartsAndCuts`, in `tests/unit/membership/recovery_test.cc`.
