# An erasure missed text that truncation had saved

Rank 2, fixed.

**Found by** a tester of the fixes to requests and answers, a model, on real processes. No release had it.

**How it showed.** In a chain of 420 truncated responses, each of which referred to another chain of ten, the early ones had expired.
`follow_ups=erase` of one of those answered 404 and left the latest ones. A new follow-up had the erased text in its input.

**Cause.** [Saving the dropped turns](follow-up-lacks-turns-that-an-earlier-request-truncated.md) carried text further than a response's list of
sources reaches. Its bound of 4,096 turns wrongly assumed that a turn adds at most one source.

**Fix.** That change was undone. With its successor, a source stays listed for as long as its exchange is handed on.

**Test.** `Sources.CoverTheStartAndEveryExchangeThatIsHandedOn`.
