# A streamed request with more choices than cache room got silence until whole answers had been computed

Rank 2, fixed.

The tester of the engine's fixes, a model, found it: with `n` = 60 and room for 56 streams, no status line came for 70 s.
Two fixes caused it together, and it was never released.

**Cause.** A choice is now saved only once there is cache room for it, and one that was refused
[waited for its siblings to end](bug-idle-cluster-never-serves-a-long-list.md). But a streamed answer's head waits for all
its choices.

**Fix.** The choices of a streamed request wait unsaved for `queue_timeout_s` at most. At first it then got 429, on every
try; now they are [saved for later](bug-idle-cluster-never-serves-a-long-list.md). Sending the head early was
declined: it is the acknowledgement that every choice is saved, and lists ids that can still change.

**Cost.** The head of such a request comes after `queue_timeout_s`, where 0.7.0 sent it at once and stalled later.

**Tests.** `ApiBounds.AStreamedListDoesNotWaitInSilenceForItsOwnChoicesToEnd` and
`test_streamed_choices_past_the_cache_room_are_answered_within_the_stall_timeout`.
