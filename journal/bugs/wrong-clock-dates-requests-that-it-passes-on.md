# A coordinator that started with a wrong clock dated the requests that it passed on

Rank 1, fixed.

**Found by** a model that checked clients' histories on real processes.

**Seen.** It started alone with its clock three days ahead, and passed chats to another group. `created` and the date in the prompt were three days ahead.

**Cause.** Only a gateway's lanes waited for their clock to be checked. A coordinator's used it until it was known to be wrong.

**Fix.** Every lane waits. The control lane vouches for the clock once its group knows the time, or once a coordinator of another group that serves has agreed with it in an answer to gossip.

**Cost.** After a start or a jump of the clock, new requests and text conversions wait for that check, and get 503 after 3 s.

**Test.** `test_a_coordinator_that_starts_alone_passes_requests_on_only_with_a_right_clock`.
