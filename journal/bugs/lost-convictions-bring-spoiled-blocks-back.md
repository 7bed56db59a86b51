# Spoiled blocks came back when the coordinators lost their convictions

Rank 1, fixed.

**Found by** the models that wrote the audits, who listed it as a limit. The test below shows it on real processes.

**Showed** After a conviction, every coordinator lost its `convictions` and all nodes restarted. The workers' spoiled blocks were found under their old names, and gave wrong answers.
By reading, one lost file was enough if the only other coordinator that was up had been down at the conviction.

**Cause.** What bars a block was kept on other machines than the block.

**Fix.** Workers keep the convictions too, in the same file. A roll call names the caller's era. A worker with another one first sends its convictions, and only then the answer that puts it in the roster.
Deleting the blocks was the other option. It races with mirrors that pass old rows on, and it would not have had running streams checked.

**Tests.** `test_spoiled_blocks_stay_barred_though_every_coordinator_loses_its_convictions`, which gave wrong answers before, and `ConvictionBookTest.WorkersTellCoordinatorsThatHaveAllForgotten`.
