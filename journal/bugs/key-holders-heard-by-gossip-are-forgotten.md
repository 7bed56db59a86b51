# A coordinator forgot a former key holder that it had only heard of

Rank 2, fixed.

A model saw it in the code, as a gap in [the saved list](retry-misses-former-key-holder-that-starts-late.md). A coordinator gets a new disk after `key_groups` was lowered, and every node restarts. A retry that comes before the former holder is back starts a second stream.

**Cause.** `key-holders` listed only the groups that this coordinator's own cluster files had named.

**Fix.** It lists those that gossip names too. The test then showed a retry that came before the first gossip, so a coordinator with no list asks every unheard group until gossip has had time to arrive.

**Test.** `test_so_is_one_that_a_new_disk_has_only_heard_of`.
