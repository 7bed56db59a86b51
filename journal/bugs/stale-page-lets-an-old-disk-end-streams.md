# A stale page let an old disk end streams and give 404

Rank 1, fixed. It was never released.

A host's [page](../proved-disks.md) sees nothing while its coordinator is down. So it vouched for a snapshot from a stop, if the folder had since run elsewhere.
It also vouched for coordinators that the group had left out. Unless a worker objected within a second, those disks became current.
They then accepted a cancel below delivered tokens, and gave 404 for streams that the absent peer had acknowledged. 0.13.1 gave 503 for both.
And `distrust_restarts` no longer applied to such a start.

| Option | Result |
|---|---|
| Let a page lapse a minute after its process ends | Not built. It trusts a clock that a snapshot can take along, and a coordinator that is down for longer needs an operator |
| Drop the page at a clean stop | Not built. Upgrades lose the proof, and a host that was killed or cut off keeps it |
| Wait for any worker's word | Not built. A worker that was down, or has lost its folder, has nothing to say |
| **Ask for a worker that has run ever since the member was current** | Chosen. Its reminder already says so |

A change of coordinators restarts the workers, so none of them speaks for those that were left out. A worker that ran while the folder ran elsewhere has heard the higher counter.
A member now tells the workers at once that it is current, since a crash may follow. And `distrust_restarts` covers every start again.

**Cost.** If all of the first five workers restart or die while a coordinator is down, its start counts as a reboot. A worker and a coordinator need up to 200 ms to meet. With `distrust_restarts`, every restart does, as in 0.13.1.

**What this left.** A worker that was cut off throughout still vouched. That was [mended later](snapshot-that-a-page-proves-cuts-tokens.md).

**Tests.** `Restarts.AStalePage*`, `test_a_snapshot_that_nobody_remembers_ends_no_stream`, and the cases of `test_returning_coordinators.py` with a late note or `distrust_restarts`.
