# Flex requests waited in silence while their group could compute nothing

Rank 3, fixed.

**Found by** the simulator. The few places for streams were held by requests that could not be saved, so flex requests would have waited until their deadline.

**Fix.** They get 503 once the group has had requests, but computed nothing, for `stall_timeout_s`. A first version went by whether any stream was decoding,
and a second seed then showed one that counted as decoding while it waited to be saved. Only the simulator's rule against silence tests this.
