# The simulator missed two planted bugs

Rank 3, fixed.

**Found by** a model that ran `plant.py`. 6,000 seeds passed with `trust-a-salvaged-store` or `forget-that-a-memory-was-disputed`.

**Cause.** By reading, workers now remember write counters, and so hide the first unless they restart too. The second is wrong for one heartbeat, and shows only if an answer ends just then and is read within its short retention.

**Tried.** Restarting the workers after a log is cut, and starting users just before a woken clock is set. Clients still saw nothing, in 6,000 and 4,000 seeds.

**Fix.** The workers' restart stays, and the two faults now check the coordinator itself: a salvaged disk must be suspect, and a time that was disputed must not be known again and far behind. So they show the wrong state, and not its harm.

**Test.** `plant.py` catches each within its first 100 seeds.
