# Only its own log showed that a gateway ignored the cluster file

Rank 3, fixed.

A known issue, which a model had noted. `group remove` took a model away while a gateway still led its name there.

**Cause.** Gateways are in no file, and told nobody of theirs.

**Fix.** A gateway's requests for news say which groups its file has in service, and why it ignores an edit. The status lists a difference among the
pending changes, and `moehub group` waits for it. A gateway of 0.12.0 says nothing.

**Test.** `test_a_gateway_that_lags_shows_in_the_status_and_holds_a_removal_up`.
