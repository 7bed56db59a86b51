# A coordinator that had just started gave a gateway's limited key 503

Rank 3, fixed.

**Found by** a model, when `test_three_changes_with_a_full_line_and_a_kill_in_each_step` failed once, 0.2 s after a new group's start.

**Cause** By reading, since it did not repeat: a coordinator that nobody had vouched for answered a gateway's want as it does one with a bad key.
If every counter had passed and the lane insisted at that one, the request failed.

**Fix** It gives no answer until it knows the keys, so the lane goes on as it does with any silent counter.

**Cost** Such a request waits a second.

**Test** `LimitedKeyAtTheGate.IsNotRefusedByACounterThatKnowsNoKeysYet`.
