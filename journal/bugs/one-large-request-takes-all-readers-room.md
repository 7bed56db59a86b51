# One key's large request kept other keys' small ones out of `max_readers_mib`

Rank 3, fixed.

It was a suspicion, which a check by a model confirmed with a unit test. It was not tried on a running cluster.

**Cause.** So that nothing is refused for ever, a key that holds nothing may have one request of any size while the room is half empty, and
one answer while it is not full. All of that counted against the others, so it could leave them nothing for as long as its client stayed.

**Fix.** A key counts against the others with at most half of the room. They share the other half as before. Only one such request fits at
a time, since with it the room is no longer half empty.

A key that holds over a third still gets no more once a second key has taken its own share. That is how the shares become equal.

**Cost.** The room can be overdrawn by one request and the answers of two keys, where it was one of each.

**Test.** `SharedRoom.OneLargeRequestLeavesRoomForOthersSmallOnes`.
