# Resumes that got a 400 kept more streams computing than `--max-streams` allows

Rank 3, fixed.

**Found by** an independent tester, a model.

**Showed** A key with one slot asked for eight streams at once from past their ends, and its usage grew as fast as four to eight
streams.

**Cause** The refusal gave the slot to the next in line. The resume then got none for its grace, but left with a grace all the
same.

**Fix** A resume that gets no slot leaves without a grace.

**Cost** None.

**Test** `ApiCharges.ARefusedResumeWhoseSlotHasGoneToAnotherKeepsNothingComputing`.
