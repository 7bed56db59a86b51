# With large experts, a call waited for seconds at a silent holder although another could answer

Rank 2, fixed.

A check by a model once saw a pause of 23 s after a worker was cut off. A seeded test of a cut beside a short pause then
stalled in 2 of 60 runs, until the hub gave up the runner. Whether that run had this cause is not known.

**Cause.** A call leaves a holder at the moment when that falls silent, and only if another is not silent. If the other came back
a moment later, nothing moved the call until it counted as lost. That takes 5 s, doubled for each earlier move: 20 s after two. A call
whose link broke waited as long, and so did one whose way through a coordinator failed as its direct link came back.

**Fix.** A call is repeated after 200 ms if its link has broken, or if its holder is silent and another is not. Any change of way
after a silence sends the calls again.

**Cost.** A holder that is merely slow may have a call computed twice.

**Test.** `LargeExperts.StreamsGoOnSoonAfterCutsAndPausesEnd`, which passed 1,200 runs when it was written.
