# Audits never sampled a crew's rows, nor several other kinds of work

Rank 1, fixed.

**Found by** a model that tested 0.14.0 on real processes, in 5 of 5 runs. The manual had listed most of the other kinds as a limit.

**Showed** One worker of three spoiled every batch of 8 rows or more. 99% of the answers were wrong, and in one run it still served after 863 of them, with nothing at risk in the status.

**Cause.** Samples were offered path by path, so each new path escaped them: a crew's rows, guessed rows, rows with a long context or a reused selection, sums of replies, embeddings, a hub's draws, and all of a split head but its logits.
A part's only holder took no samples at all.

**Fix.** `src/engine/audit/kinds.h` lists twelve kinds, and each has turns of its own. A long row travels in pieces. An only holder repeats its own samples. A guilty coordinator's hubs stop at once. [The design](../audits.md#every-kind-of-work) has the options and the cost.

**What is left.** [A steady fault in a part's only holder](steady-fault-in-an-only-holder-is-not-found.md) is not found. A row with over 64 MiB of one layer's cache is not sampled.

**Tests.** `test_a_steady_fault_in_only_one_kind_of_work_is_found` spoils each kind alone, and `test_every_kind_of_work_is_tried` fails for a kind that it lacks. `Audit.*` repeat samples in every instruction set.
