# The simulator found rare silences in clusters with little cache memory

Rank 2, fixed.

**Found by** the simulator, in two of 16,000 seeds at 2c14c8cc, and traced by a developer, a model.

| Seed | Cause | Fix |
|---|---|---|
| `--replay 1011339237` | A busy gateway kept its readers at a frozen coordinator. It excused the coordinator for each of its own delays, so with turns of 22 ms only a quarter of the silence counted | Towards `silence_timeout_s`, each look counts in full, up to 0.1 s |
| `--long-faults --replay 1011333414` | A flex request stayed away from its host for over 3 s between rounds. The host then passed for idle, and its stall began afresh | The request brings its own waiting time. The group knows only when it last computed |

**What they share** with three earlier silences: a limit ran only while some condition held, so each fix added a condition. Now a wait in any line is prolonged only by evidence that the group computes:
a token, a piece, or a hub's word that a pass or a mask is getting done. That also holds for acknowledged streams and guests, whose hubs used to say `: computing` for as long as they lacked room or budget.

**Guessed wrongly.** Tight memory had nothing to do with the first seed. In the second, the request seemed to be kept out by its own room for another span, but a unit test refuted that.

**Cost.** A stream that waits for room gets `stalled` if nothing in its group is computed for `stall_timeout_s`, or only by coordinators that its own cannot hear. A new flex request waits out a
whole `stall_timeout_s` even in a group that has long been stalled. A keeper of 0.13.0 or earlier did not tell a newer host how long a flex request had waited. That [went with the older releases](../one-release-back.md); 0.13.1 tells it.

**Tests.** `CoordinatorWatch.ALaneThatIsAlwaysLateStillFindsAFrozenCoordinatorGone`, `StreamServiceTest.AWaitForRoomIsAStallOnceNobodyInTheGroupComputes`, and the two
`AFlexRequestThatKeepsComingBack...` of `QueueWaits` and `GuestsTest`.
