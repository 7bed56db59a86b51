# An unnoticed snapshot and an erasure leave usage short

Rank 1, open.

**Found by** the simulator, with `--long-faults --replay 1504050113`, once its lower bound on usage held through such snapshots.

**Showed.** A stream was erased while a disk that had been put back spoke for it, and was charged 4 tokens of 5.

No fix has been tried. `may_stay_short` in `tests/sim/usage_checks.cc` excuses it. A reviewer, a model, rejected that excuse: the guarantees' exception for snapshots does not name usage, and it covers more streams than it needs to.

**Test.** None yet.
