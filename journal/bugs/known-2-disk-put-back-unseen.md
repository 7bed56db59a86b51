# A disk that was put back while its witness was away lost delivered tokens

Rank 1, fixed, with a limit that no design can remove.

**Known before, and shown in** a check by a model. c0 and c1 saved a cancel and an erasure while c2 was down. With c0 down and c1's folder put back, the erased stream was read and the cancelled one ran on.
After a restart of all three the first ending stood, and 20 delivered tokens were gone.

**Cause.** Only a peer's write counter showed a disk to be old. And the count of saved tokens, which overrules a shorter ending, was mostly in memory.

**Fix.**

- A store notes what no copy of its files can keep: the inodes and birth times of `WITNESS` and of [a marker file](chown-makes-intact-store-count-as-copied.md). A folder that was copied back, even over the old files, is suspect and waits for every peer.
- When a majority needs a member whose disk may be old, the saved count goes into the log before the tokens are delivered. So no restart lets a hidden ending cut them. Logging the count with the next tokens would have left the last ones unprotected.
- While a peer is away, a member tells five workers its write counter every 200 ms, and they remind it at its next start. So a snapshot of the whole file system shows too, and nothing waits for a worker.
- Those workers keep the counter in a file, so their restart hides nothing. And the member's host keeps it in [a page](../proved-disks.md), which shows any snapshot unless the host has rebooted.

**On the way.** With that count on disk, a starting member could end a whole answer before it had heard any peer, and a slow clock then expired it. The simulator found that. An ending now waits until a majority's clocks have been read.

**The limit.** The host has rebooted, and those workers are all out of reach or have lost their folders, or the snapshot is from the member's last 400 ms. Then, until the witness returns, a cancelled stream can run on and an erased one can be read. The stream then has a second, longer ending.

No fix exists that keeps the other promises. Take two histories with c0 down at the end. In one, c1 merely lost power at time T, and c0 died soon after. In the other, c1 was copied at T, went on to save a cancel with c0, and was put back.
c1 and c2 hold the same bytes and get the same messages in both. The first is a majority with intact disks, which must serve its streams, so they serve them in the second too.
Only something outside the snapshot could tell the two apart. After a power cut of everything, that is only the workers' disks. To be sure, every cancel, erasure and read after a reboot would have to wait for those, on which nothing depends today.

**The setting.** With `distrust_restarts = 1` the group refuses in both histories: every start counts as an older copy until it has heard every peer. It is off by default, since a power cut that kills one machine for good would then need an operator with `--accept-loss` before any older stream is served.

**Cost.** While a coordinator has rebooted and a peer is still away, older streams' tokens wait for one more commit.

**Tests.** `test_a_folder_that_is_put_back_undoes_no_cancel`, `test_a_snapshot_that_is_put_back_undoes_no_cancel`, `Restarts.*`, `CopiedDisks.*` and `RocksFolder.*Place*`.
`test_a_snapshot_that_nobody_remembers_is_served_and_cuts_no_delivered_token` asserts the limit.
