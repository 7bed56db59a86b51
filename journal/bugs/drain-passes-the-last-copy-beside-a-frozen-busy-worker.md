# `drain` called the last copy safe to stop, beside a frozen worker that had been busy

Rank 3, fixed.

**Found by** a tester of recent fixes, a model, on real processes. Both holders of a part were held up twice, and then one froze for good. Three seconds later `moehub drain` called the other safe to stop, and nothing was served once it had stopped.

**Cause.** [A busy worker is waited for](busy-host-has-its-workers-taken-for-dead.md) for up to 10 s, and its copies counted for all that time. No release had this.

**Fix.** Past `silence_timeout_s` such a worker stays in the roster, but its copies count neither for another's drain or `safe_to_stop` nor for letting another drop a part. `moehub status` lists it as at risk.

**Cost.** On a busy host a drain can be refused, and must be asked for again.

**Test.** `Liveness.ACopyOnASilentWorkerThatIsWaitedForMakesNoOtherSafeToStop`. The rule for dropping a part was mended by reading, and has no test of its own.
