# One coordinator's old file cut a gateway off from a group

Rank 2, fixed.

**Found by** two models, which tested changes of groups and the operator's procedures.

**Seen.** A gateway with the new file gave 503 for every stream of the added group, for as long as it followed the coordinator that had missed the push.

**Cause.** It took that coordinator's table whole, with its lists of coordinators.

**Fix.** It builds its table from its own file and [the census](old-cluster-file-says-404-for-an-added-groups-stream.md), and prefers a coordinator that places keys as its file does. It still takes the key holders from a coordinator, since gossip would not notice a gateway that placed keys by an old file of its own.

**Cost.** None.

**Test.** `test_a_gateway_goes_by_its_own_file`.
