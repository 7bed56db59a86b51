# One limited key could use up a node's memory with answers that it never read

Rank 1, fixed.

A check by a model found it. Each 200-byte `GET` of a scored response held 10 MiB for ten minutes, and so did
`/tokenize`.

**Cause.** Only incoming bytes were counted.

**Fix.** A reader's copy of its stream, and each piece of an answer over 64 KiB, take the key's share of the new setting
`max_readers_mib` until the kernel has the last byte. A piece takes its room, by a guess, before it is worded. One that
finds none waits for up to `stall_timeout_s`. A snapshot waits only while the key's other answers move. Then the client
gets a resumable 429. The last quarter of the room is kept from large pieces, so that readers can still open.

The first version counted only large pieces, and so missed an answer of 100 short choices. Now any piece over 1 KiB counts
once it is worded. Clients that wait for the status share one query.

Wording only as fast as the client reads was declined: `Content-Length` needs the whole text, and every wording would have
to be resumable.

**Cost.** A key that leaves some 380 MiB unread on one node gets 429 for large answers there.

**Tests.** `test_unread_answers_take_only_their_keys_share` and `ApiBounds.AnAnswerWaitsForItsKeysRoomButNotForEver`.
