# A worker whose folder failed at its start never erased its checkpoints

Rank 3, fixed.

**Found by** a tester, a model. It started a worker on a read-only disk, mended the disk, and erased a stream. After 330 s the rows were still there.

**Cause.** A folder that hangs was taken up once it answered, but one that fails was given up for good. So was one that could not be made or listed. That worker also kept no write counters.

**Fix.** Both steps are tried again every second, while the worker serves.

**Test.** `test_it_takes_up_a_folder_that_it_could_not_use_at_its_start`.
