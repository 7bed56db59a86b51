# References push a conversation's turns out of its sources

Rank 2, partly fixed.

**Found by** a model, on real processes, when it ran [another bug's case](delete-misses-text-that-truncation-saved.md) without truncation.

**How it showed.** Each of 54 turns referred to the last answer of another chain of 100 responses. Once the early turns had expired,
`follow_ups=erase` of the fourth answered 404, and a new follow-up had its text.

**Cause.** A long list of sources is cut as if each response had added one, but a reference also adds all that lie behind it.

**Fix.** Those behind an answer, whose text is not copied, now stand where the list is cut first.

**Cost.** In a full list they last for only one turn.

**Left.** Those behind an input item can still push turns out. They may be copies, so they need to be counted apart, which changes what is saved.

**Tests.** `Sources.BehindAnswersPushOutNoTurn`, and `Sources.BehindItemsPushOutNoTurn`, which expects the failure.
