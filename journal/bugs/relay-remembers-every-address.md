# A gateway could make a relay remember any number of addresses

Rank 3, fixed.

**Found by** reading the code. It needs a valid key.

**Cause.** A coordinator that relays a key's counts notes both ends, each under the other, to tell one when its link to the other breaks. A failed dial removed only the note under
the address that had failed, and the gateway names that address.

**Fix.** Both notes go.

**Test.** `Multipath.ARelayForgetsTheAddressesThatItCannotReach`.
