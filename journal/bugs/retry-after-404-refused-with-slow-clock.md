# After a 404, a keyed retry beside a slow clock got `outcome_unknown` for 6 s

Rank 3, fixed.

A check by a model found it with one coordinator dead and one clock 1 s slow.

**Cause.** For the 404, each member promises to keep out copies dated before its own reading of the time. The retry was
dated after its own coordinator's promise, but could be before the peer's.

**Fix.** A keyed request first asks a majority whether its stream exists, and the answers now say from when they would take
it. A request that was sent before a promise is not moved past it.

**Test.** `Erasing.ADeniedKeyCanBeSentAgainAtOnceBesideASlowClock`.
