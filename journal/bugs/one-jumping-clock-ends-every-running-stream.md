# One coordinator's clock jump ended every running stream

Rank 1, fixed.

**Found in** a check by a model. When one machine's wall and monotonic clocks jumped 90 minutes together, the group's running streams got `deadline_exceeded`. That member also dropped its finished streams while it said that it had caught up. No release had this.

**Cause.** A member carries the group's time forward by its monotonic clock. The [earlier fix](one-jumping-clock-deletes-streams-everywhere.md) made peers doubt its expiries, and left the wrong time itself in use.

**Fix.** Deadlines and expiry use a confirmed time. It leaves out any step of over a second between two updates, and stands still while it is ahead of what enough peers remember. A fresh agreement, or peers that remember the same, confirm the rest.

**Cost.** A coordinator that is paused and then stays cut off expires its copies later by the length of the pause. A monotonic clock that runs fast in small steps, at a member that is cut off, still makes that member drop its own copies early.

**Tests.** `DoubtedTime.ClocksThatJumpAtOneMemberPassNoDeadlineThere`, `NorWhileItIsCutOffOrAPeerIsDown` and `AMemberWhoseClocksJumpKeepsItsCopies`.
