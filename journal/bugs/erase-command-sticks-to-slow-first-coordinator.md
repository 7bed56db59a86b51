# `moehub erase` kept asking a first coordinator whose links are slow

Rank 3, fixed.

**Found in** a check by a model. With 0.9 to 1.7 s each way between the cluster file's first coordinator and its peers, every try failed with "send it again",
and the streams stayed. `--url` of another coordinator erased them at once. 0.8.0 has it too.

**Cause.** A command went only to the first coordinator whose status says that it serves, which a slow one does. By the code, `declare-lost` chooses in the same way.

**Fix.** After `outcome_unknown` the command goes to the next coordinator, since a late copy erases nothing new. It does not after a timeout, when the first may still be at work.

**Test.** `test_an_erasure_goes_past_a_coordinator_that_cannot_confirm_it`. Its slow coordinator is a stand-in that gives that answer.
