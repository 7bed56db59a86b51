# Workers that could not load one part stayed stuck

Rank 2, fixed.

Found in a check by a model.

**Seen.** Workers with only their own parts' files restarted late, were given other parts, and stayed `failed`. Service never returned.

**Cause.** A worker tried its first missing part for ever, and the proposer gave a failed worker no new assignment.

**Fix.** A worker goes on to its other parts, and reports those that failed. The placement bars it from them, and tries others. Room that nothing else takes goes back to a barred part, so a mended file is found within 5 s. A bar lapses after a minute, for a worker that is full.

At first that room went to the lowest barred part. An existing test then found a mended worker holding a fourth copy of one part while another had two, so the scarcest goes first.

**Cost.** A worker that finds other work is `up`, and only its log names the damaged file.

**Test.** `WorkersThatHaveOnlyTheirOwnFilesGetTheirOwnPartsBack` and `AFileThatComesLateIsLoadedByAWorkerThatIsFullOfOtherParts`, in `tests/unit/membership/recovery_test.cc`.
