# An idle cluster computed most of a long list, threw it away, and said "try again"

Rank 3, fixed.

The clients tester, a model, found it, with 100 prompts of 1,300 tokens on two cores.

**Cause.** Each choice had its own time limit in the queue, and the first to reach it failed them all.

**Fix.** An unstreamed choice that is refused for lack of room waits on its API lane, and asks again when another choice of
its request opens or ends. The list is refused only when none of its choices is left at a coordinator, and none has got on
since.

A streamed answer begins only once all its choices are saved, so for it that wait
[was silence](bug-streamed-choices-silent-until-cache-room.md), and the first cure was a 429 on every try. Now, if any of its
choices has found room, the others are saved without room and without a reader, so nothing computes them. The API lane
resumes each when another has ended. Saving them with readers, as 0.7.0 did, was declined: they take other streams' mirrors'
room, and stall after 30 s.

The first version failed one run in three through a gateway on busy cores: a choice that left a briefly silent coordinator for
a full one came back with an unknown outcome. Such a choice now waits like the others, and is sent again under the same id.

**Cost.** An unstreamed list can wait for longer than `queue_timeout_s`, as long as it makes progress. A resumed choice does
not queue, so a coordinator can briefly run more than `max_running_streams`.

**Tests.** `test_a_list_longer_than_the_queue_is_served`, `test_streamed_choices.py`, and `ApiBounds.*List*`.
