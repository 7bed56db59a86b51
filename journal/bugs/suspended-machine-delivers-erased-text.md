# A machine that was suspended sends its open readers text that was erased meanwhile

Rank 3, a limit.

**Found by** a developer, a model, while narrowing an excuse of the simulator. It was not run on real processes.

**Seen.** A node holds tokens for a reader when its machine is suspended. The stream is erased elsewhere. After waking, the node sends them for up to 2 s, however long it slept. New reads are refused as they should be.

**Cause.** A lane notices a freeze by its monotonic clock, and then asks a majority before it sends more. That clock stands still in a suspension.

**Fix.** A kernel puts the wall clock right as it wakes. So when that gains a second or more on the monotonic clock, open readers wait for a majority's answer to a question that was put afterwards.
Unlike `CLOCK_BOOTTIME`, this also shows a pause after which a hypervisor sets the clock. A clock that is merely set looks the same, so even a long jump ends a reader only if a coordinator lacks its stream.

**Cost.** Setting a node's clock forward pauses its readers for about a quarter of a second.

**What remains cannot be mended.** A hypervisor can stop every clock of its guest, and then nothing tells the node that time has passed. Asking a majority before each write would only narrow the gap, since the machine can stop between the answer and the write.

**Tests.** `Suspension.OneThatTheWallClockShowsHoldsTokensBackUntilTheirStreamIsSaidToBeKept`. `OneThatStopsEveryClockLetsHeldTokensPassForTwoSecondsAtMost` asserts the bound.
The simulator stops both too, and allows a reader from before the erasure 2 s of its node's waking time.
