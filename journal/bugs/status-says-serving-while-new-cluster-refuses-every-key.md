# `moehub status` says "serving" while a new cluster refuses every key

Rank 3, open.

**Found by** a tester, a model. With two of three coordinators started on empty disks, requests and `/health` get 503, but `moehub status` says "serving" and exits with 0.
0.13.0 does the same with a hand-written keys file. Now that empty disks vouch for keys only once every coordinator is heard, any new cluster with keys can show it.

**Cause,** by reading. The headline in `src/admin/status_text.cc` leaves out whether the keys are vouched for.

**Fix.** None yet. Starting the last coordinator ends the refusals.

**Test.** `test_a_new_cluster_that_refuses_every_key_is_not_said_to_serve` is expected to fail.
