# The last step of a change unlisted a model whose streams another group kept

Rank 1, fixed.

A tester of the fixes to changes of model, a model, found it on real processes. The keyed streams of a model with its own vocabulary gave 409
`wrong_model` an hour early.

**Cause.** Keyed streams are saved by the group that their key hashes to. [The new wait](change-of-cut-drops-streams-that-can-be-resumed.md) counted
only the leaving group's streams, and had replaced the manual's advice to wait `retention_s`.

**Fix.** Unless a model that stays has the same vocabulary, the command waits until the group has been closed for `retention_s`, and no other group
that holds streams has seen an unfinished one of that model for as long. Finished streams are not indexed by model, so they cannot simply be counted.

**Cost.** That wait may be needless, and begins again if a coordinator restarts.

**Test.** `test_a_tried_model_stays_listed_while_another_group_keeps_its_keyed_stream`.
