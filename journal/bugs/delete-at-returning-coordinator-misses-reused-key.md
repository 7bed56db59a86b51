# A `DELETE` at a returning coordinator was confirmed, and left a reused key's stream readable

Rank 2, fixed.

A check by a model found it with a key that was deleted, and used again once that had lapsed. The `DELETE` of the second
stream reached a coordinator that had been frozen or down meanwhile.

**Cause.** It still held the first stream's erasure, and took that for all there was to erase. Its peers confirmed an erasure
that covered nothing of theirs. Any erasure of only one attempt did the same.

**Fix.** A `DELETE` waits for a majority to list what it holds, and stores one erasure that covers all of it. An erasure that
has lapsed, or covers only an earlier attempt, is not listed.

**On the way.** Merging every answer made a `DELETE` of an expired stream say 200 if a slower member still held it. A
record that the known erasure covers now adds nothing.

**Cost.** One round trip for each `DELETE`.

**Tests.** `Strays.ADeleteAtAMemberWithALapsedErasureReachesTheKeysNextStream` and `AStrayErasedByALateSecondStep.*`.
