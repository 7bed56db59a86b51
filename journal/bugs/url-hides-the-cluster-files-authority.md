# With `--url`, commands ignored the cluster file's authority

Rank 3, fixed.

**Found by** a tester, a model. `moehub batch --url` retried for an hour with `certificate verify failed`, although `MOEHUB_CONFIG` was set.

**Cause.** `ClusterClient::connect` read the file only for want of addresses.

**Fix.** It takes `tls_ca` from the file in any case, unless `--ca-file` is given.

**Test.** `test_the_rolling_loop_turns_tls_on`.
