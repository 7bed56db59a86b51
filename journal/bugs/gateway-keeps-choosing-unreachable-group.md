# A gateway kept placing new requests in a group that it could not reach

Rank 2, fixed.

Found in a check by a model.

**Seen.** While a gateway was cut off from one of two groups, half of the background requests waited 13 s and got `outcome_unknown`.

**Cause.** The choice of a group went by gossip alone, in which that group served. A failed dial also left a request in doubt, which tied it to the group.

**Fix.** A lane avoids a group if it doubts all of its coordinators, unless no other has room. The doubt after a failed dial went with [another fix](delete-misses-copy-left-in-first-group.md).

That was not enough: that check's script still lost its first four requests. They went out on idle links that had died unnoticed, so their outcome was unknown. With several groups, a lane now asks a coordinator that it has not heard for 0.3 s before it sends a new request. It also keeps a doubt until that coordinator answers.

**Cost.** A round trip for a new request on an idle link. The first requests after a silent cut still wait a few seconds.

**Test.** `NewStreamsAvoidAGroupThatThisLaneCannotReach` and `ANewStreamIsNotLeftInDoubtOnALinkThatHasLongBeenSilent`, in `tests/unit/groups/relay_test.cc`.
