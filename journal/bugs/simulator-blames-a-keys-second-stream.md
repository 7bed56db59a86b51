# The simulator blamed a key's second stream for a step of its first

Rank 3, fixed.

**Found by** `moehub_sim --long-faults`, once in 10,000 seeds: a hidden state was not the reference's. No client got a wrong token.

**Cause.** The simulator had itself made the first stream's tokens wrong, and then suspended its driver in the middle of a step. Two minutes later it used the key again, and forgot that the id had had wrong tokens.
The driver woke, finished its step, and the result was judged as the second stream's.

**Fix.** The simulator remembers the drivers of a first stream that it spoiled, and does not judge their hidden states. Every other driver's are judged, and so is every token that a client gets.
Never spoiling a first stream would be simpler. But wrong tokens there are what would show a leak into the second.
