# One long prompt took a worker to nearly twice its `memory`

Rank 1, fixed.

Found in a check by a model.

**Seen.** With `memory = 850MiB`, one prompt of 3,900 tokens took a worker to 1,618 MiB, and the copy stopped its lane for long enough to be called down.

**Cause.** Four places held a second copy of a whole cache:

| Place | Copied |
|---|---|
| `keep_prefix` | The prompt's rows, and only then trimmed the prefixes, which dropped all the others and then the copy |
| `release` | The same, for an answer that ended early |
| `Checkpoints::save` | Everything since the last file into one buffer: after a failover, the whole cache |
| `Checkpoints::restore` | A new cache, beside the old rows and the whole file |

**Fix.** A prefix is copied only if it fits, and after room has been made. A long stretch of checkpoint is cut into files of about 16 MiB, of which at most 64 MiB wait for the disk. The window layers' older rows are gone by then, so only the last of those files is a place to start from. A restore first gives up the old rows.

**Cost.** If the checkpoint then proves damaged, the old rows are computed again too. A long cache takes several strides to reach the disk after a failover.

**Test.** `tests/unit/engine/cache_memory_test.cc`. Both tests failed before the fix.
