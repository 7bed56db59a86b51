# With one coordinator down, an unknown id gave 503

Rank 3, fixed.

A check by a model found it. It was the price of the first fix for [a stream that appeared after a
404](stream-appears-after-404-for-unknown-outcome.md), and was never released.

That fix waited for every member, since the absent one might hold a request whose outcome was unknown.

Now a majority saves a denial, and the client gets 404. They first promise to keep the record out, so that it cannot be
acknowledged meanwhile. A denial never covers a copy with a driver, a token or a vote, nor a later attempt with the same
key.

Test: `test_an_unknown_id_gives_404_while_a_coordinator_is_away`, `Erasing.ADenialAndAnAcknowledgementNeverBothSucceed`
and `Erasing.ADeniedKeyCanBeSentAgain`.
