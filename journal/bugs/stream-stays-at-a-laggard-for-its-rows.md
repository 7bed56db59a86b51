# A stream paused for seconds at a lagging runner that alone had its last rows

Rank 3, fixed.

In `per-layer` on a crowded host, a coordinator's lag of 50 ms paused a stream for 4.3 s in one run of `bench/lagging.py`, and for 2.6 s in a second, which was traced.

**Cause.** A stream went on wherever the most rows were, unless another runner lacked under 32. So when its mirror was further behind, it took its next step at the laggard. With remote experts that step pays the delay in every layer.

**Fix.** A hub reckons how many usual steps the laggard's delay would cost, and replays up to that many pieces elsewhere instead. A hub that has timed no step yet still stays.

**Test.** `LaggingRunner.LosesEvenTheStreamsThatNoMirrorHasIfAReplayIsQuickerThanItsStep`. Its pause fell from 2.87 s to 0.44: 0.24 to find the laggard out and ask it, and 0.2 for the replay.
