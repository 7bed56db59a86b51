# A node with an old file gave a running response a final `wrong_model`

Rank 2, fixed.

**Found by** a model that tested changes of groups on real processes.

**Seen.** A second model was added, and the push missed c2. Polls there got 409 while a peer drove the stream to its end.

**Cause.** The node took its own list of models for the cluster's.

**Fix.** While its file lacks a group of [the census](old-cluster-file-says-404-for-an-added-groups-stream.md), both its control lane and its API lanes give 503 instead, so a gateway tries a peer.

**Cost.** A stream whose model has really gone also gets 503 at such a node.

**Test.** `test_a_model_that_only_this_file_lacks_is_not_the_wrong_one`.
