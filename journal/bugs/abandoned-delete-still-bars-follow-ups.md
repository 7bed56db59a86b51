# A `DELETE` whose client has left barred follow-ups for 6 s

Rank 3, fixed.

**Found by** a tester of the clients, a model, on real processes. It is what [an earlier fix](refused-delete-bars-follow-ups-for-6-s.md) left. Nothing is lost.

**How it shows.** After a restart with a peer away, a `DELETE` with a timeout of 1 s erases nothing, and the next follow-up gets 503 after 3 s: 6 times of 6. Through a gateway it only waits.
In a healthy cluster with a round trip of 20 ms, a connection that is reset 25 to 40 ms after the request does the same. Follow-ups work again about 6.5 s after the `DELETE`.

**Cause.** Each step had the client's exchange, and a step's answer was dropped once the client had left. So `Deletion` stopped where it was, and each bar stood until its member asked for the verdict.
For the same reason, a `follow_ups=erase` whose client left after the first step left the follow-ups until it was sent again.

**Fix.** The steps no longer belong to the connection. When the client leaves, a deletion that has ordered its erasure goes on to its end. Any other lifts its bars at once, and stops.

| Option | Why not |
|---|---|
| Run every deletion to its end | One that waits for a group would keep its bars up, and could order its erasure long after its client had given up |
| Tell each step that the client has left | A connection wakes only the last step that watched it, and that one may have been answered |

**Cost.** No connection bounds these deletions. So a key gets 429 for a new `DELETE` while 64 of its abandoned ones are under way on that lane.

**Tests.** `AbandonedDeletes` has the client leave after each answer. `test_a_delete_whose_client_has_left_bars_no_follow_up` runs on real processes.
