# A follow-up lacked the turns that an earlier request had truncated

Rank 2, fixed.

**Found by** a tester of clients and connectors, a model, on real processes.

**How it showed.** One turn with `truncation: auto` and a generous limit made the model forget the conversation's start for good.

**Cause.** A response saved only the turns of its prompt.

**Fix.** It also saves those that it dropped, with their places. They are in the presentation's tail, so the response's keyed id and its
items' ids stay as they were, and 0.12.0 passes over them. An endless conversation needs a bound: 1 MiB of them, and 4,096 turns in all,
which is as far back as an erasure is traced.

**Cost.** A truncated response that is stored saves up to 1 MiB more, and its follow-up truncates that again. A follow-up without `auto`
gets 400 if the whole does not fit.

**Test.** `test_a_follow_up_with_room_has_the_turns_that_were_truncated` in `tests/trained/test_conversations.py`.
