# `group add` gave 429 to flex requests that were waiting in line

Rank 2, fixed.

**Found by** a tester of the fixes, a model, before the release. [Parsing a waiting request again](group-remove-strands-requests-that-wait-in-line.md) caused it.

**Cause.** Such a request gave up its memory and passed the checks for newcomers again, after people had taken the connections and the memory that flex requests may use.

**Fix.** A request keeps its share of memory from the moment that it is let in, and is not checked again.

**Test.** `OneThatWasLetInIsNotTurnedAwayForThoseWhoCameLater`.
