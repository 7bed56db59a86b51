# A slow peer turned 404 into 503

Rank 3, fixed.

A check by a model found it. While one coordinator's round trip was over 3 s, the healthy ones gave 503 for every unknown id.
It came in 0.8.0, with the fix for [a stream that appeared after a 404](stream-appears-after-404-for-unknown-outcome.md).

A look-up waited for every live peer, since any one may hold a request whose outcome was unknown. Late heartbeats keep a peer alive, so
the look-up timed out and never came to the denial that is saved [when a peer is away](expired-stream-gives-503-while-one-is-down.md).

A peer that has not answered when the look-up's 3 s are over now counts as away. A majority then saves a denial, so the 404 is as
final as before: a denial never relied on the peer being dead. Every read and cancel uses this look-up.

Cost: beside such a peer each of these 404s takes 3 s and a commit, and counts towards its key's 10,000. A shorter wait was not chosen,
because a denial takes two more round trips. A coordinator whose own links are slow would then give 503 where it now hears every peer in time.

Tests: `StreamServiceTest.AnUnknownStreamIsUnknownBesideAPeerThatIsTooSlowToSaySo` and
`ALivePeer.ThatIsTooSlowToAnswerCannotBringBackADeniedRequest`. The simulator's slow peers have round trips under 3 s, so it does not make this case.
