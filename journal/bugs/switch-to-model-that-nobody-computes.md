# After a standby group's model was replaced, a switch left every request with 503

Rank 2, fixed.

A tester of several groups, a model, found it on real processes. Health and status showed nothing wrong.

**Cause.** Nodes kept a folder open by its path, and the switch never compared models.

**Fix.** At each edit, nodes read again the folders that no group in service uses. The switch waits until the group runs what the file names and, if
this host has the folder, what that holds.

**Cost.** An edit of the cluster file opens those folders' tokenizers again.

**Test.** `test_a_switch_waits_until_the_group_runs_what_its_folder_holds` and `ModelShelfTest.AStandbyGroupsFolderIsReadAgainAsItGoesIntoService`.
