# With a gateway's clock ahead, a stream appeared after its 404

Rank 1, fixed.

A check by a model set a gateway's clock 10 s ahead and held up its links for 15 s.

Until a coordinator had once sent a request back, a relay dated requests by its own clock. Held up for longer than that
clock was ahead, a request looked newer than the 404.

A relay now sends another node no date but one reckoned from that node's own time. Its first request to each coordinator
therefore costs one more round trip.

Test: `RelayTest.ARequestIsDatedOnlyByItsCoordinatorsTime`.
