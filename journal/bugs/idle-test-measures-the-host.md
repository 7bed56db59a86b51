# The test of an idle cluster measured the host

Rank 3, fixed.

**Found by** CI, which refused 0.13.1: an idle coordinator used 104 ms of processor time in 3 s, against a limit of 90.

**Cause.** The first guess, that recent fixes had added idle work, was wrong. These are one coordinator's milliseconds in 3 s on a virtual machine,
with its control lane's wake-ups in brackets:

| | 0.12.0 | 0.13.0 | 0.13.1 |
|---|---|---|---|
| Fresh | 63 (491) | 63 (408) | 62 (387) |
| Just after three answers, as in the test | 80 (499) | 91 (512) | 85 (426) |
| The next 3 s | 65 (456) | 75 (439) | 74 (422) |
| With 4,000 streams, the control lane alone | 77 (484) | 68 (440) | 75 (475) |

Heartbeats and timers wake a coordinator about 150 times a second. Each wake-up took 150 us there, with a flat profile, and so did that of a program that only passes
itself one byte. So the host's price for waking used up most of the limit. The test's single window also began straight after its answers, while hubs were still active and the
store still flushed and compacted. Since 0.13.0 that flush comes within the window, and adds 2 to 4 ms.

**The first fix** left the system unchanged. The test lets the cluster settle for 2 s, in which a node may use 7.5% of a core, and then takes one total over 10 s. It allows a coordinator 200 wake-ups a second and a worker 40.
In the same window it measures what a bare wake-up costs on the host, and allows each node one and a half times that for each of its own, and 0.5% of a core, or 1% while its total is under the old limit of 3%.

A first replacement waited for any idle window of 3 s, and its reviewer, a model, showed that bursts got through. Limits of 180 and of the bare cost
would have been flaky in turn: a coordinator woke up to 171 times a second, and used up to 0.84% beyond the bare cost.
The next review found the settling unmeasured, and that a flat 1% let through 8 to 16 ms of work a second which the old test caught. Healthy nodes used at most 2.9% while settling,
and 0.14% of the 0.5%.

**Test.** `test_an_idle_cluster_uses_almost_no_cpu`. It fails if a coordinator or a worker is given a thread that spins for ever or for 100 s, wakes every 5 or 15 ms, or works
for 20 ms a second, 200 ms in 5 s or 1 s in 5. Without one it passes with one to eight clusters on four cores.

**Last review,** by another model. The test is stricter than its original for workers, wake-ups and later bursts. It is laxer in the first 2 s, which may take 150 ms
where 3 s could take 90, and a coordinator on a host with costly wake-ups can pass at 4 to 5% of a core. It stays, since the original failed healthy nodes.

**The original limit is back.** The refused run had seven other clusters beside it, and the test now runs alone. Every node must again stay under 3% of a core in the first 3 s, and also in the next 10.
The limits on wake-ups and on work stay, so it is stricter than both earlier forms. On a virtual Xeon with 95 us a wake-up, coordinators used 1.5% even beside builds.
The host in the table above would leave little room. If it fails there, cut the control lane's 140 wake-ups a second: about ten timers each wake it by themselves.

**It failed again.** On a virtual AMD Zen 5 host, a wake-up cost 174 us, so 151 a second take 2.6% of a core by themselves. The test failed there in three runs of three, with a coordinator at 3.1 to 3.9%.
0.13.1 failed in both of its runs too, at 2.9 to 3.9%.

**Fix.** Three changes cut the wake-ups. No period grew, so no failure is noticed later.

- Eleven timers of 100 ms to 1 s each counted from their last turn, and so drifted apart. Each now falls on a multiple of its period (`next_beat`), which leaves 12 instants a second.
- Each worker sent its write counters on a timer of its own, five times a second. It now sends them with its answer to the roll call, and by itself only after 250 ms without a call.
- The roll was called four nodes at a time. While no stream runs, it is called 32 at a time.

They were measured only together, on that Zen 5 while builds kept it busy, with old and new runs in turn. Each range covers the three coordinators:

| | Before | After |
|---|---|---|
| 4 workers, as in the test: wake-ups a second, two runs each | 133 to 157 | 38 to 44 |
| The same: share of a core in the first 3 s, at 91 to 129 us a wake-up | 1.4 to 2.2% | 0.9 to 1.2% |
| 15 workers: wake-ups a second, one run each | 186 to 195 | 39 to 42 |
| The same: share of a core | 3.0 to 3.1% | 1.1% |
| A worker's wake-ups a second | 24 | 18 |

Nodes on one host share the monotonic clock, so their heartbeats also arrive together. On separate hosts each peer has a phase of its own, which should add about 25 wake-ups a second; that is predicted, not measured.
Beats by the wall clock would avoid that, but would have all of a busy cluster's coordinators do their chores at once.

The test keeps its 3%, and now allows a coordinator 110 wake-ups a second instead of 200. In three of four seeds the simulator gives each node's clock a random phase, since one shared beat would hide orders of events.
That found [a wrong 409](retry-gets-409-as-a-group-is-removed.md). It also showed that a unit test of keys had relied on a commit finishing by chance before a restart.
