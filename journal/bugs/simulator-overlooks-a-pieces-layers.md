# The simulator took a true `: computing` for silence

Rank 3, not a fault of the product.

**Found by** a fresh seed, `--long-faults` 900007836, and traced by a model with prints in the relay and the coordinator.

**How it showed.** "never-silent: silence after 0 tokens". A reader had no token for 7.7 s, with a `stall_timeout_s` of 4.

**Cause.** The workers came back from an outage and began the prompt. A runner said that its piece was getting through the layers, so the reader got `: computing`, which begins the wait again. A sixth of a second later every worker crashed, before the piece was done.
The rule believes `: computing` only as far as it has seen computing, and it saw only finished batches.

**Fix.** The rule now also sees a server's reply with experts' results. It takes no node's word that it computes. With that the seed passes, and is otherwise the same run.

**Test.** The rule itself, in `tests/sim/silence.cc`.
