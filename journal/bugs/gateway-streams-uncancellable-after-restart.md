# Through a gateway, every stream was treated as if it had an Idempotency-Key

Rank 2, fixed.

**Found in** a check by a model. With one coordinator away and another restarted, a gateway's new streams could not be cancelled. If that disk was also replaced, every new request got 503.

**Cause.** A gateway may send a request twice, so it marks each as one that may exist already. A restarted member vouches for no such record, since it may have forgotten an earlier copy.

**Fix.** Each request carries a mark of the members' boot ids, as the gateway knew them before any copy could be saved. If the mark is still right when the record is made, those boots cannot have forgotten anything about it.
A first copy with an old mark is sent back with the new one. Clearing the flag instead would have let a wiped member vouch for a late copy. Comparing times would have left the first 19 s after each start uncovered.

**Cost.** One more round trip for each gateway lane's first request after a coordinator starts.

**Test.** `test_a_gateways_new_streams_need_no_absent_coordinator`.
