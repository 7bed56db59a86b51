# A limited key's unread background stream held up its coordinator's drain

Rank 3, fixed.

A check by a model found it. It is also in 0.7.0.

**Cause.** To know when to free the key's slot, the API lane read the stream. A driver with a reader does not hand its stream on.

**Fix.** While its coordinator drains, the lane keeps the slot but stops reading. It reads again if the drain is undone. The first try passed its unit
test but not the script, since the lanes heard of a drain only by gossip, which a lone group does not have.

**Cost.** A stream that ends during a drain keeps its slot at that coordinator until then.

**Tests.** `test_an_unread_background_stream_of_a_limited_key_does_not_hold_up_a_drain` and
`ApiBounds.ADrainingCoordinatorKeepsABackgroundStreamsSlotWithoutReadingIt`.
