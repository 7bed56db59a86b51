# A restore missed a gap in the logs that ends at a restart

Rank 1, fixed.

**Found by** a tester of the fixes, a model, before the release.

**Cause.** Each line names the one before it, but a process's first named none. So a gap just before a restart looked like none, and an erasure in it was undone.

**Fix.** Each commit's header has the time of the last line, and the next process's lines follow on from it. A member logs an erasure before it stores it, and counts
towards the majority only once its header names that line. A file beside the store was declined: a power cut could take it together with the line.

**Cost.** One more commit for some erasures, alongside the peers' own, and one each hour.

A log that loses its last lines together with its disk cannot show that. Refusing every log with an empty start in it would refuse the usual restore.

**Since then.** [A restore now fences the past](../a-restore-fences-the-past.md), and no longer checks that logs are whole. `test_no_log_however_whole_brings_a_stream_back` replaces the test.
