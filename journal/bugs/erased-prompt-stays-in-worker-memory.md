# An erased prompt could still be read from a worker's memory after five minutes

Rank 2, fixed.

Found in a check by a model. 311 s after a `DELETE`, an idle worker still had three whole
copies of the prompt's embedding rows.

**Cause.** Nothing overwrote the buffers that had held a step: those of links, batches, passes and threads, which are kept
for reuse, and whatever had been freed, attention caches included.

**Fix.** A worker overwrites every block that it frees, and every cache that goes back to its pool. Every 10 s it frees the
buffers that it keeps for reuse, or marks them to go when next idle, and each thread overwrites its stack. OpenSSL
cleanses what it has decrypted. glibc's `M_PERTURB` was rejected, since it skips small blocks and would fill 16 KB several
times for each message.

**Cost.** One pass over each freed block and each received message, up to 64 MiB when a stream ends, and growing the
buffers again every 10 s.

**Not covered.** Checkpoints that wait for a disk that hangs stay in memory until it answers, as its files stay on it.

**Tests.** `test_worker_memory.py`, which reads the workers' memory, and `Buffers.DroppingThemAtAnyMomentChangesNoAnswer`.
