# A healthy cluster could give `stalled` when `threads` or `speed` was overstated

Rank 3, fixed.

A known issue, with no script. It was reproduced only on the engine's simulated cluster, with a slow worker.

**Cause.** Admission trusts the cluster file for how many prompts can each get a turn in time. With too many let in, a
prompt waits at a runner for longer than `stall_timeout_s`. Its reader was told `: computing` only while pieces of the same
hub came back, so a hub whose few prompts stood behind other hubs' said nothing.

**Fix.** A runner that is checked says whether it has lately finished any piece. If it also has the hub's batch, the line
counts as moving.

**Cost.** A byte in that answer. A worker that takes longer than `stall_timeout_s` for one piece still gives `stalled`.

**Test.** `SlowWorkers.APromptBehindAnotherHubsPromptsIsSaidToBeInLineWhileTheyGetDone`.
