# An expired stream can be read just as a frozen majority wakes

Rank 3, fixed.

**Found by** a tester of the fixes, a model, on real processes: 4 rounds of 9. Its checker first saw it under load, 8.7 s after an expiry. 0.13.0 has it too.

**How it shows.** In two groups, an unfinished keyed stream has open readers. Two of its coordinators are frozen until 10 s after its expiry. New reads through the other group
that come up to 0.2 s before they wake get 200 and all of its saved tokens, instead of 404. No 404 was seen before such a read. A finished stream did not show it.

**Cause.** A reader that joins an open stream is confirmed by `AskIfRunning`, and `is_surely_running` did not look at the expiry.
A woken member's own copy expires only by confirmed time, which leaves out the pause.

**Fix.** A member does not vouch for a running record whose expiry a majority's clocks may have passed. That is the test which a first reader already had to pass.

**Tests.** `LateReads.NoneOpensAnExpiredStreamAsAFrozenMajorityWakes` draws who is frozen, who reads and when. Without the fix 32 of its 60 seeds fail.
`test_an_expired_stream_is_not_read_as_a_frozen_majority_wakes` shows the same on real processes.
The simulator has the rule too, but 2,000 seeds with long faults passed it without the fix, since they seldom freeze a majority beside an open reader.
