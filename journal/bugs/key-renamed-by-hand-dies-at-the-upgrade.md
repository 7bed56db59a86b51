# A key that was renamed by hand under 0.12.0 was revoked after the upgrade

Rank 3, fixed.

**Found by** an independent tester, a model, before the release.

**Cause** Such a table [is now left out](flipped-bit-in-a-name-gives-anothers-streams.md), since it looks just like damage. No upgrade step said so, and the next
`moehub key` edit wrote the file without it, which revoked the key for good.

**Fix** An edit refuses such a file, and says how to mend it. The changelog has the step.

**Cost** The key gets 401 until `[issued]` has its new name.

**Test** `test_no_command_revokes_a_key_whose_table_was_renamed_by_hand`.
