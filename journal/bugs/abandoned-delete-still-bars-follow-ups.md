# A `DELETE` whose client has left bars follow-ups for 6 s

Rank 3, open.

**Found by** a tester of the clients, a model, on real processes. It is what [an earlier fix](refused-delete-bars-follow-ups-for-6-s.md) left. Nothing is lost.

**How it shows.** After a restart with a peer away, a `DELETE` with a timeout of 1 s erases nothing, and the next follow-up gets 503 after 3 s: 6 times of 6. Through a gateway it only waits.
In a healthy cluster with a round trip of 20 ms, a connection that is reset 25 to 40 ms after the request does the same. Follow-ups work again about 6.5 s after the `DELETE`.

**Cause,** by reading. `sender_for` gives each step the client's exchange, and a step's answer is dropped once the client has left. So `Deletion` stops where it is, and each bar stands until its member asks for the verdict.
For the same reason, a `follow_ups=erase` whose client leaves after the first step can leave the follow-ups until it is sent again.

No fix has been tried. Steps with an exchange that never closes, as in `errand_for`, would run to the end. But then no connection would bound how many deletions are under way,
and one could order its erasure long after its client had given up.

**Test.** `test_a_delete_whose_client_has_left_bars_no_follow_up` is expected to fail. It can pass on a slow host, where the client leaves before the bar is raised.
