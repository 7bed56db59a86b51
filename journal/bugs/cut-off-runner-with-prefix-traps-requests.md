# A runner that was cut off from the experts trapped every request whose prefix it kept

Rank 2, fixed.

Found in a check by a model. Repeated prompts got no token at any coordinator, while sound runners sat idle.

**Cause.** The hub went on from the latest position that any runner offered. That a runner was stuck only broke ties, so
it won again by its prefix, and then by its cache. A batch also left a stuck runner only if a fit mirror was on its route.

**Fix.** A stuck runner is a dead end while the hub can reach all the experts and another holder of the span is sound. Its
batches are given up, and the search ignores its rows. Runners that are only silent or draining still count, since
leaving them out would force replays after every hiccup. In `mixed` the runner now also reaches the experts through a hub.

**Cost.** Such a stream waits up to 2 s, and then computes its rows again.

**Test.** `PartialCuts.APrefixDoesNotTieRequestsToARunnerThatCannotReachTheExperts`. Its first version passed without the
fix, because the hub had not yet linked to the runner again and so did not ask it.
