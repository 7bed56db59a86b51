# Two streams with one id and different prompts could share cache rows

Rank 1, fixed before it could happen: until keyed chats knew the date, one id always had one prompt.

**Cause.** Caches, mirrors and checkpoints were named by the stream's id. A key that is used again on another day gives
the same id to a prompt with another date. A worker that was stopped meanwhile still has the first stream's checkpoints,
and their checksums pass.

**Fix.** A `CacheName` is the id and a hash of the whole `Generation`. Room is still promised to the id alone, because it
is reserved before the vote between attempts. Checkpoints with the old names are deleted at a worker's start, so streams
that run through the upgrade are replayed once.

| Option | Why not |
|---|---|
| Hash the two into another `StreamId` | The hub would need a second table to find a stream from an answer, and a file's name would no longer show whose it is |
| Put the hash only in a checkpoint's checksum | The second stream would add its files to the first one's chain, and caches in memory would still be shared |

**Cost.** 8 more bytes in each step and mirror entry.

**Test.** `OneIdWithTwoPrompts`, whose two cases both give wrong tokens when the hash is constant.
