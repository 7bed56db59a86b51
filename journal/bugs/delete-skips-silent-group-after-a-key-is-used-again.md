# A DELETE of a key's second stream left a follow-up in a silent group

Rank 1, fixed.

**Found by** a model that checked a record of clients' requests against the promises. No release had it.

**How it showed.** A conversation that began with a keyed response went on in another group. The key made a second stream, which got a follow-up there too. While that group was frozen, a `DELETE` of the second stream got 200, and the follow-up kept the text.

**Cause.** The group asked for no mark, since it still held copies of that id. The first stream's mark had gone, and the second stream was too young to count as marked. A mark that was asked for could also be an old one that was about to go.

**Fix.** A follow-up tells which sources its lane read. If any is another group's, all foreign sources are marked, and those that were read by their own groups. A mark is dated half a retention ahead, and is used again only until then.

A sibling: a group that heard that a source was erased saved a new erasure of its follow-ups, which reached into the key's next life. It now denies only the request that asked.

**Cost.** Each turn that changes group marks all its foreign sources, not only the new ones. Marks are kept half a retention longer, and a busy conversation has about five for each source by default.

**Test.** `LateFollowUps.OfASecondStream*`, `OfBothStreamsAtOnceAreMarkedToo` and `ThatAreRefusedDoNotBarThoseOfTheKeysSecondStream`.
