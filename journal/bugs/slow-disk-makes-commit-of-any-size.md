# Requests that piled up behind a slow write all went into one commit

Rank 3, fixed.

A model read it in the code. In a unit test, a member whose disk paused while its peers took 120 MiB of requests then
wrote them all at once. A commit that takes over 5 s makes a member stop serving.

**Cause.** New requests are bounded until a majority has them, which does not bound the member outside that majority.

**Fix.** A member takes no further request once its next commit has 48 MiB of them, and fetches those later.

**Not done.** Commits are not split, since one is what keeps a record's keys together. So a member that learns of a whole
`moehub erase` at once still writes about 150 bytes for each stream in one commit, and the first commit after a start
rewrites the tokens of every stream that was running. Neither [counts as damage](large-write-makes-intact-store-count-as-damaged.md).

**Test.** `Lagging.RequestsThatPileUpBehindASlowWriteAreSplitAmongCommits`.
