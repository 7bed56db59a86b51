# `--max-streams` was still escaped by resuming and hanging up

Rank 3, fixed.

A check by a model found it. A key with one stream kept twelve computing, by polling `GET /v1/streams/{id}`.

**Cause.** Only snapshots counted as polls. Any other reader freed its slot when it left, but had renewed the stream's
`reader_grace_s`.

**Fix.** A limited key's resume that leaves before the end is a poll, even if it left before the first byte, and so is a
retry that finds its stream begun. It keeps its slot for `reader_grace_s`. Hanging up on a new request still frees the slot
at once, since clients do that before their next prompt.
[Two kinds of keyed retry](keyed-list-retry-escapes-max-streams.md) were mended later.

**Cost.** After a client leaves a resumed stream without cancelling it, its next prompt can get 429 for 5 s.

**Test.** `ApiBounds.AReaderThatComesBackAndHangsUpKeepsItsSlotAsAPollDoes`. That check's script gives up at the 429
that the second stream's resume now gets.
