# A passing disk error stopped a lone coordinator until a restart

Rank 2, fixed.

**Found by** a model that tested the operator's tools on real processes.

**How it showed.** After 7 s of EIO, `/health` said that the store was damaged until somebody restarted the node.

**Cause.** The folder remembered its first failed read for good.

**Fix.** It [looks again every second](passing-read-errors-make-every-coordinator-delete-its-tables.md).

**Tests.** `test_service_returns_with_every_stream_when_every_disk_can_be_read_again[1-False]`.
