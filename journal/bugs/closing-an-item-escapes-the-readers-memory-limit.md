# A scored message that a call followed escaped `max_readers_mib`

Rank 2, fixed.

The tester of clients, a model, grew a coordinator by 1.4 GiB under a limit of 128 MiB. The three events that close an
item each repeat its text and scores, and passed for one token's. Only a response's last events were measured first.

A wording now takes each token before it words it, and says how large its events can be. A large one gets a turn of its
own, which waits for room and is worded off the lane. It costs a virtual call for each token, and a hand-over for each
large item.

Test: `ALargeItemIsClosedLikeALargeAnswer` in `tests/unit/api/answer_forms_test.cc`.
