# A second reader of a long prompt made a healthy cluster say `stalled`

Rank 2, fixed.

Found in a check by a model. With readers at two coordinators and a prompt that took over 45 s, the coordinators
took the stream from each other, and one reader got `stalled`.

**Cause.** Only the driver knew that a prompt was getting further, so a follower took it for stalled.

**Fix.** The driver's answers to a follower carry a count that rises with such progress. The follower then leaves the
stream alone, and tells its own readers `: computing`. That also covers `background` streams.

**Cost.** Four bytes in that answer.

**Test.** `StreamServiceTest.AReaderAtAnotherMemberHearsOfThePromptsProgressAndLeavesItsDriverAlone`.
