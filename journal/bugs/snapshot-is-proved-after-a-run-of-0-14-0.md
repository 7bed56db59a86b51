# A snapshot with its page is proved after its folder has served under 0.14.0

Rank 1, open.

**Found by** a tester, a model, that tried [the fix for such snapshots](snapshot-that-a-page-proves-cuts-tokens.md).

**Seen.** A coordinator stops, and its disk and page are copied. It goes back to 0.14.0, and serves while its only witness is frozen. Within 15 s of the first stop the copy is put back, and starts on 0.15.0 beside the peer that missed that run.
An acknowledged stream then gives 404 until the other peer returns. No token was seen cut, but a cancel could do that.

**Cause.** 0.14.0 neither registers a start nor outwaits the witnesses' leases.

**A fix, not tried.** A store format that 0.14.0 refuses, with no proof until it is in force. `distrust_restarts` avoids the fault.

**Test.** `test_nor_does_one_whose_folder_has_served_under_the_last_release` is expected to fail.
