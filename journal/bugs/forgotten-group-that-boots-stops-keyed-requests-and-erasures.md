# A forgotten group whose hosts booted stopped keyed requests and erasures everywhere

Rank 2, fixed.

**Found by** a tester of the operator's tools, a model, on real processes. A group was forgotten after the whole wait, and then its hosts booted with their old files. In the other group, keyed requests, `DELETE`, `moehub usage`, `erase` and `key set` failed. The error advised `group forget`, which refused.

**Cause.** Its streams had expired, so it put itself back into the census, although no other file listed it. The others then needed a group that they could not ask.

**Fix.** A group that was taken for lost stays stopped until another group puts it back, which happens when a file lists it again. A group with empty folders still enters by itself, since it looks like a new one. [That is an open bug](former-group-that-boots-empty-stops-keyed-requests-and-erasures.md).

**Cost.** If no node was ever given the file that lacks the group, none sees it listed again. Its folders must then be emptied.

**Tests.** `test_one_without_streams_stays_out_until_it_is_listed` in `tests/cluster/availability/test_forgotten_groups.py`. `test_it_counts_again_once_its_streams_have_expired` demanded the 503 that was the fault, and now lists the group first.
