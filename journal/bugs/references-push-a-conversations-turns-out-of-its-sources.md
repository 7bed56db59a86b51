# References push a conversation's turns out of its sources

Rank 2, fixed.

**Found by** a model, on real processes, when it ran [another bug's case](delete-misses-text-that-truncation-saved.md) without truncation.

**How it showed.** Each of 54 turns referred to the last answer of another chain of 100 responses. Once the early turns had expired,
`follow_ups=erase` of the fourth answered 404, and a new follow-up had its text.

**Cause.** A long list of sources is cut as if each response had added one, but a reference also adds all that lie behind it.

**Fix.** Those behind an answer, whose text is not copied, stand where the list is cut first. That left those behind an input item.
So a response with over 256 sources now saves each one's age, in turns of the user's. A cut spares all that are no older than the exchanges that
the response holds, and those of the conversation's start. A list that 0.13.0 saved counts as all recent.

That also mends two siblings: a first response with over 256 sources, and a user's turn after a loop of over 4,096 rounds whose question was still held.

**Cost.** 4 bytes for each source of such a response, and decoding its turns and its parent's on the API lane. Those behind an answer last for
only one turn in a full list. A reference that takes a list 65,536 past its usual length gets a 400, since coordinators keep the lists in memory.

**Tests.** `Sources.BehindAnswersPushOutNoTurn`, `BehindItemsPushOutNoTurn` and `CoverTheStartAndEveryExchangeThatIsHandedOn`.
