# During a group's removal, a `DELETE` succeeded while other nodes served the text

Rank 1, fixed.

**Found by** a model that checked clients' histories on real processes.

**Seen.** The last step's push had reached one coordinator. It gave 200 or 404, and a gateway still read the text in the old group.

**Cause.** A node dropped a group as soon as its own file did, and nothing had stopped that group from serving.

**Fix.** `moehub group remove` waits until the group keeps no stream, or stops it from serving them, and only then takes it out of [the census](old-cluster-file-says-404-for-an-added-groups-stream.md).

**Cost.** The last step can take `deadline_s` plus `retention_s`.

**Test.** `test_the_last_step_waits_for_a_parked_stream_its_retention_and_an_erased_ones_key` and `GossiperTest.NeitherAFileNorSilenceTakesAGroupOut`.
