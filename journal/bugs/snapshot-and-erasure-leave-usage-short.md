# An unnoticed snapshot and an erasure leave usage short

Rank 1, partly fixed.

**Found by** the simulator, with `--long-faults --replay 1504050113` before 958cd5ed, once its lower bound on usage held through such snapshots.

**Showed.** A stream was erased while a disk that had been put back spoke for it, and was charged 4 tokens of 5.

**Cause.** A member that had restarted, and had not heard every peer, was believed about what it did not hold. Three things rested on that word:

| It | So | Now |
|---|---|---|
| Noted how many tokens it held | The note outvoted the witness's copy, even after the witness had exposed the snapshot | It notes that once it is current, and never if its disk proved old |
| Counted towards a reading | The reading lacked the witness's tokens | A reading needs a majority of current members |
| Folded charges | The witness's charge came too late | Only a current member folds |

Writing the note at once and withdrawing it later was tried on paper. A second restart forgets which notes to withdraw.

**Cost.** If the only majority has a member that restarted while a peer was away, usage gives 503 until that peer returns or is declared lost, as cancels of older streams already do.
While such a member runs, nothing is folded, which keeps about 100 bytes a stream. If it restarts again, its unwritten notes are lost, which counts like [a lost disk](unsaved-tokens-are-charged.md).

**What remains.** A snapshot that no peer or worker ever notices, as when all that heard of its later writes died before saving that. Every disk is then just as if the member had crashed before those tokens came,
when nothing was saved or delivered. No rule over these disks is right in both cases. Only [a second round before each delivery](../exact-usage.md#streams-with-no-ending) would be, and that is not built.
By reading, a snapshot also goes unnoticed if its member commits more than it lost and restarts again, all before the stream goes and the witness returns. That is [open too](second-restart-turns-a-snapshots-draft-into-a-note.md).

**Tests.** `UsageAfterSnapshot`, of which `OneThatNobodyEverNoticesShouldLeaveNoTokenUncharged` is expected to fail. The simulator excused every stream that was older than a rollback, and any fall.
Now it excuses only the tokens of one that can have gone before a disk caught up unnoticed.
