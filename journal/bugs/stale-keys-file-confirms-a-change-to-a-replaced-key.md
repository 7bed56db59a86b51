# `key revoke` on an old copy of the keys file succeeded, and the user's key went on working

Rank 2, fixed.

A model's review of the key commands found it before a release. A user's key was replaced with `--same-user`, and then
`key revoke` or `key set --no-admin` was run on a copy of the file from before that. Both exited with 0.

**Cause.** [The cluster's facts](../keys-as-cluster-state.md) are about keys, and the command names a user. It confirmed a change to the
key that the old copy knew.

**Fix.** Each coordinator answers with the keys of that name which it lets in, and the command fails if the file does not
know one of them. Revoking those too was declined: an old copy's `key set` would have to act on a key whose terms it has never seen.

**Limit.** A replacement that no answering coordinator's file has yet is not seen.

**Test.** `test_a_file_from_before_a_key_was_replaced_confirms_no_change_to_it`.
