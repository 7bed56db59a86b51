# `moehub status` says "serving" while a new cluster refuses every key

Rank 3, fixed.

**Found by** a tester, a model. With two of three coordinators started on empty disks, requests and `/health` get 503, but `moehub status` says "serving" and exits with 0.
0.13.0 does the same with a hand-written keys file. Now that empty disks vouch for keys only once every coordinator is heard, any new cluster with keys can show it.

**Cause.** The membership writes the status, and knows nothing of keys. `moehub usage` hid the cause too: it gave up after 2 s, and a coordinator refuses after 3.

**Fix.** A node that cannot vouch for keys puts the reason from its `/health` into the status. `moehub usage` waits 5 s, and quotes the refusal. A first try used the node's health report, which leaves out keys too.

**Cost.** A frozen coordinator holds `moehub usage` up 3 s longer.

**Tests.** `test_a_new_cluster_that_refuses_every_key_is_not_said_to_serve` and `test_usage_names_the_cause_while_every_key_is_refused`.
