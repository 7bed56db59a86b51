# An unnoticed snapshot and an erasure leave usage short

Rank 1, fixed.

**Found by** the simulator, with `--long-faults --replay 1504050113` before 958cd5ed, once its lower bound on usage held through such snapshots.

**Showed.** A stream was erased while a disk that had been put back spoke for it, and was charged 4 tokens of 5.

**Cause.** A member that had restarted, and had not heard every peer, was believed about what it did not hold. Three things rested on that word:

| It | So | Now |
|---|---|---|
| Noted how many tokens it held | The note outvoted the witness's copy, even after the witness had exposed the snapshot | It notes that once it is current, and never if its disk proved old |
| Counted towards a reading | The reading lacked the witness's tokens | A reading needs a majority of current members |
| Folded charges | The witness's charge came too late | Only a current member folds |

Writing the note at once and withdrawing it later was tried on paper. A second restart forgets which notes to withdraw.

**The rest.** A snapshot that nobody ever noticed still outvoted the witness with its note. Now a member whose disk is not proved [vouches for the longest copy](../unsaved-tokens.md), so the witness's row counts in full.
A reading and a fold still need a majority of current members.

**Tests.** `UsageAfterSnapshot`, with `OneThatNobodyEverNoticesLeavesNoTokenUncharged`. The simulator no longer excuses any short count after a snapshot.
