# After a restart and `declare-lost`, a 404 makes its key's retry get 503

Rank 3, fixed.

**Found by** an independent tester, a model, on real processes: 25 refusals over 27 s, in two runs of two.

**How it shows.** A coordinator has started within `max_clock_skew_s`, and a peer is declared lost. A client reads a keyed id of which nothing is held, and gets 404.
A POST with that key then gets 503 until `max_clock_skew_s` after the start, even once the peer is back. The error says, wrongly, that the 404 came while the request waited, or that the request keeps coming too late.

**Cause.** While a member is declared lost, `Pledges::latest_date_of` gives the start plus `max_clock_skew_s`, so the denial is dated in the future. Every attempt until then passes for one from before the 404.

**Fix.** That date keeps out a record that only the lost peer holds. A member now [stores a bound](../proved-disks.md#dates) on the dates that it has confirmed, and uses that. Only one whose disk has forgotten the bound, and that has done without a peer, still uses the old date.

The tester once saw such refusals last over 12 s with a limit of 2 s, after a coordinator had started while a peer's clock was a day ahead. That is untraced, and eleven more tries did not show it.

**Tests.** `test_a_retry_after_a_404_is_served_once_a_lost_peer_is_back` and `Restarts.A404*`.
