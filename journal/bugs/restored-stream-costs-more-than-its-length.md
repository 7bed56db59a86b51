# A stream from before a restore cost more than its length

Rank 1, partly fixed.

**Found by** a model, by reading. After a restore, a driver ran 60 tokens ahead and died. Its peers cancelled the stream at 20 tokens and erased it. It cost 80.

**Cause.** Another backup may hold another course of such a stream, whose tokens no ending may cut. So every copy was charged as saved.

**Fix.** Only what a backup holds is charged so. Copies that go later get [notes](../unsaved-tokens.md#streams-from-before-a-restore). That page also has the try that failed.

**Still open.** A backup's own copy counts in full, even if a disk that is left has a shorter ending. The same disks arise if those tokens were delivered, and the stream was cancelled after most disks were lost.
A stream that the restored folder did not hold also costs its longest copy, if one is dropped without the ending.

**Test.** `Courses.AnEndingSinceTheRestoreCutsTokensThatWereNeverSaved`. `NorShouldOneThatABackupAloneHadCount` is expected to fail.
