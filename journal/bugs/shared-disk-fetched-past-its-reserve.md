# Nodes that shared a disk fetched past its reserve

Rank 3, fixed.

**Found by** a tester, a model, that followed the manual on made-up hosts.

**How it showed.** Two workers on one disk began to fetch together, and left less than `min_free_disk_mib`. The coordinator there refused every request.

**Cause.** Each checked the room once, and took it later, so both counted on the same bytes.

**Fix.** A fetch takes all its room at the start, checks the reserve after each file, and gives the room back if that is crossed.

**Tests.** `FetchingFromTwo.TakesTheRoomOfEveryFileAtOnce`.
