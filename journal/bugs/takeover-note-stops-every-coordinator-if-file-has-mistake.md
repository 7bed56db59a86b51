# A takeover note stopped every coordinator whose files had a mistake

Rank 2, fixed.

**Found in** a check by a model, in [the new restart for a note](removed-coordinators-return-as-intact-majority.md). It was never released. All three coordinators exited, or put a staged `hub_lanes` in force and refused every worker.

**Cause.** They stopped first, and then read every file with the strict rules of a start.

**Fix.** A coordinator starts again only if its cluster file and keys file are right, no edit awaits a restart, and its secret, certificate and model are unchanged. Until then it logs why, and serves as 0.8.0 did, without heeding the note.

**Test.** `test_the_folders_that_were_left_out_wait_for_the_one_that_went_on[late-False]`.
