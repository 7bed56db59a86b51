# A streamed list that came at a busy moment ran one choice at a time on an idle cluster

Rank 2, fixed.

A tester, a model, found it, with ten choices that found one place, and failed at their deadline.
[Serving such lists](bug-idle-cluster-never-serves-a-long-list.md) caused it, and it was never released.

**Cause.** As many choices ran at once as had found room at first. Nothing asked again.

**Fix.** One waiting choice at a time queues for a place and for cache room, as a new request does. When it gets them, the next follows.

**Cost.** Such a list keeps one place in the queue. Its choices' deadlines still run while they wait.

**Test.** `test_choices_that_were_saved_for_later_take_room_that_comes_free`.
