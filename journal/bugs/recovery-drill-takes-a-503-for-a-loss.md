# The recovery drill took a 503 for a lost erasure

Rank 3, fixed.

**Found by** one of 30,000 fresh seeds with `--long-faults`: 2007337098, on 75cdb490.

**Cause.** The drill starts three replicas from copies of the disks, and opens each stream once. 40 ms later one peer had not been heard, so the open of an erased stream ended with `kNotInReach`. A client gets 503 for that.
The drill never asked again, and waited in vain for the denial. Prints showed that no record was opened, and that a second open was denied.

**Fix.** The drill asks again for an erased stream, as a client would. It still demands the denial within the same time, and now also that the stream never opened.
A first version asked again for any stream. A model that reviewed it saw that a late replica could then hide a majority's loss.
