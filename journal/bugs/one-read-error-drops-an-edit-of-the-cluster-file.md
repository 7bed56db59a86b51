# One read error made a node ignore an edit of the cluster file

Rank 3, fixed.

**Found by** a model that tested the operator's tools on real processes.

**How it showed.** One `fopen` of the pushed file gave EIO, and the coordinator never learned of the added worker.

**Cause.** The file's version was noted before it was read. Likewise an unreadable `key-holders` note counted as empty, and was overwritten.

**Fix.** Nodes and gateways read the file again after any failure to read it. An unreadable note is left alone.

**Tests.** `test_an_edit_of_the_cluster_file_is_read_again_after_an_error`.
