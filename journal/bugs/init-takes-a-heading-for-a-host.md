# `moehub init` took an inventory's heading for a host

Rank 3, fixed.

**Found in** a check by a model, with lines that other tools' lists of hosts have. `[workers]` became a worker, and so did `10.0.0.999`.

**Cause.** The check was the cluster file's, which allows brackets for IPv6 and leaves names to the resolver.

**Fix.** A line with a bracket or a colon, or of only digits and points, must be an address. Cluster files are read as before.

**Test.** `test_init_takes_no_other_text_for_a_host`.
