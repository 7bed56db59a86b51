# A block that no parity had covered stayed in the cache

Rank 1, fixed.

**Found by** a model that listed the manual's limits. It is from reading; no such flip was seen.

**Cause.** 0.13.1 kept no parity of cache rows. 0.14.0 took its blocks from disks and peers, and sealed them as they were. A bit that had flipped stayed for as long as any stream contained that block, which for a system prompt is for ever.

| Option | Verdict |
|---|---|
| A new format of the files, so that a worker deletes the old ones | A worker that is not yet upgraded passes the same rows on to it, under the same names |
| **New names for all blocks** | Chosen. No hub of this release asks for an old block, and those go with their streams |

Rows that come from a peer without a parity are now refused.

**Cost.** Each cached prompt is computed once more. A running stream replays once, when it first moves to an upgraded coordinator, since its caches have other names.

**Tests.** `test_no_block_that_the_last_release_cached_is_used_again` and `FlippedBlocks.AMirrorRefusesRowsThatComeWithNoParity`.
