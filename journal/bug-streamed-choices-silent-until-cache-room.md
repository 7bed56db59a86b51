# A streamed request with more choices than cache room gets no status line until some have finished

Rank 2, open.

Found by the tester of the engine's fixes, a model. With `n` 60 and room for 56, the client got nothing for 70 s, while 56
choices were being computed. No token is lost or wrong, and the answer comes once the first choices end.

**Cause.** Two fixes meet. A choice is [saved only once it has cache room](bug-full-cache-acknowledges-then-stalls.md), and
one that is refused waits for as long as another choice runs. The status line lists every choice's id, so it waits too.
0.7.0 answered at once, and gave `stalled` after 30 s.

**Not fixed,** for lack of time. The reservation stays, because without it every request to full caches is acknowledged and
then stalls. The likely fix is 429 for a streamed request whose waiting choices have seen no other begin or end for
`stall_timeout_s`.

**Test.** `test_streamed_choices_past_the_cache_room_are_answered_within_the_stall_timeout`, expected to fail.
