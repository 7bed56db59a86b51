# Failures under sanitizers are untraced

Rank 2, open.

A model's run of nine tenths of the cluster tests under TSan gave two reports of a double lock within RocksDB. Three runs of `moehub chaos` failed, one with 87 violations.
Those that were looked at were silences, and no token was wrong. Under ASan, one test of 687 computed too much of a shared prompt.

**Cause.** Unknown. The sanitizers' slowness may explain the silences, but that has not been shown.

**Fix.** None was tried, and the runs have not been repeated.

**Test.** None but `make sanitize`.
