# A conviction reached only the worker's present group

Rank 1, fixed. No release had it.

**Found by** a model that read the code, and then shown on real processes.

**Showed** `w3` spoiled prompts in group 1, was moved to group 0, and was convicted there. Group 1 went on giving wrong answers from its kept blocks.
By reading, a stream that had been a guest of the bad worker's group was not checked at home either.

**Cause.** Convictions travelled only with a group's roll calls.

**Fix.** Coordinators also answer each gossip message with the proved convictions. So every group begins a new era, and one that was away does so at its first gossip. [The design](../audits.md#which-groups) has the options.

**What no message can do.** Until a group hears, it cannot know. Answers that it finishes meanwhile may be wrong, and the times in the status include them.

**Tests.** `test_a_group_that_it_has_left_drops_its_blocks_though_away_at_the_conviction` gave a wrong answer before. The simulator now demands that every group hears, which 73 of 400 seeds failed before, and checks guests too.
