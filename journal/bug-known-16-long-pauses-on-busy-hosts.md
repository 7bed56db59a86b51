# Pauses of 12 to 35 s on busy hosts have no proven cause

Rank 2, open.

A known issue, seen in [the gateway's trials](gateway.md) and in [checks of the promises](checking-promises.md), always on
a machine with several times more busy threads than cores. No token was lost or changed.

**What is known.** Several causes of such pauses have since been fixed: [a stuck runner](bug-cut-off-runner-with-prefix-traps-requests.md),
[a slow checkpoint disk](bug-hung-worker-disk-stalls-recovering-streams.md) and
[full caches](bug-full-cache-one-worker-death-stalls-streams.md). None has been shown to be the cause of those runs, and
plain starvation has not been ruled out.

**Test.** None: the pauses have not been reproduced on demand, so no test can show them.
