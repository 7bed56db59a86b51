# A runner that began to lag a little paused its streams for seconds

Rank 3, fixed.

In `per-layer`, a coordinator that lagged 15 ms paused streams for 1.6, 2.7 and 2.9 s in three runs of `bench/lagging.py`, though 50 and 500 ms cost under 0.2 s.
A pause of 2.4 s in `mixed`, seen once at 50 ms, probably had the same cause.

**Cause.** A hub took a batch back only from a runner that was silent for half a step. This one answered checks sooner than that. It got no new steps, but those that it had
paid its delay in each of 48 layers: 1.4 s for a pass, and twice that behind another.

**Fix.** A batch also leaves a runner that is found to lag, if a fit mirror can take over. One that was sent to a known laggard stays, or it would be sent there again and again.

**Test.** `Engine.AStepThatIsUnderWayLeavesARunnerThatBeginsToLagALittle`, which pauses for 1.46 s without the fix.
