# A machine that was suspended sends its open readers text that was erased meanwhile

Rank 3, open.

**Found by** a developer, a model, while narrowing an excuse of the simulator. It was not run on real processes.

**Seen.** A node holds tokens for a reader when its machine is suspended. The stream is erased elsewhere. After waking, the node sends them for up to 2 s, however long it slept. New reads are refused as they should be.

**Cause.** A lane notices a freeze by its monotonic clock, and then asks a majority before it sends more. That clock stands still in a suspension.

**No whole fix.** A hypervisor can stop every clock of its guest, and then nothing tells the node that time has passed. Asking a majority before each write would only narrow the gap, since the machine can stop between the answer and the write.
`CLOCK_BOOTTIME` would show a suspension that the machine's own kernel carries out. That has not been tried.

**Test.** `Suspension.TokensThatWaitedItOutShouldBeSentOnlyIfTheirStreamIsStillKept` is expected to fail. The simulator allows a reader from before the erasure 2 s of its node's waking time.
