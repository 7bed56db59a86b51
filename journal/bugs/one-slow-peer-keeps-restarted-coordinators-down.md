# One slow peer kept restarted coordinators down

Rank 2, fixed.

A review by a model found it by reading the code. With a round trip of 0.6 s to one coordinator, the others answered
"catching up with its peers" after a restart, until the slow one was killed.

A pull of a peer's changes was sent again every 500 ms with a new number, and only an answer to the latest number counted. So no
pull ever completed, and a member served nothing while any live peer was unmerged.

- A repeated pull keeps its number, and counts as having begun when it was first sent.
- Fetches had the same mistake. Their copies were taken, but one that was turned away stayed listed for ever. A late answer now
  counts, and what timed out goes to the back of the list, so that it is seldom sent twice.
- Once a majority is merged, a member waits 3 s for the other live peers, and then goes on as it does when they are absent. Otherwise
  a long list from a slow peer, or a peer that answers only heartbeats, would still keep it down.

The other retries in `src/streams` and `src/coordinator` keep their numbers, take any answer since the first question, or wait for
a majority's answers before a new ballot.

Cost: a member whose last peer takes over 3 s longer to merge serves meanwhile with the limits of a restart without that peer. Its
`caught_up` stays false until it has merged from all.

Tests: `tests/unit/streams/slow_peer_test.cc`. The simulator's slow links were one way, at most 0.5 s, and healed before it demanded
progress. It now slows a coordinator both ways for good, and demands that restarted ones catch up. Without the fix, 10 of its first 168 seeds failed.

The new fault showed, in one seed of 10,000, that a coordinator whose every link is slow reads its peers' clocks late by that delay. A deadline that it sets then
comes that much early, 0.67 s here, which is far within `max_clock_skew_s`. In runs with this fault, the simulator adds the delay to the clock error that it allows.
