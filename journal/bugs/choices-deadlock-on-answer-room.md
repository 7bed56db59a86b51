# Choices held room for answers while their siblings waited for some, until all got 429

Rank 2, fixed.

A check by a model found it, with 120 unstreamed chats of four scored choices each. The
[room for answers](unread-answers-exhaust-memory.md) caused it, and it was never released.

**Cause.** Each choice took its room when it ended, and kept it until the whole answer was sent. Open readers could likewise
hold so much that none of them found room for the answer that would free it.

**Fix.** Unstreamed choices take their room together, once all have ended. A streamed choice begins with an empty piece. And
a key with no answer under way may always have one, while the room is not full.

**Cost.** The room can be overdrawn by one answer.

**Test.** `ApiBounds.AnswersThatTogetherAreMoreThanTheRoomAreAllSent`.
