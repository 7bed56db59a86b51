# An empty node that is first to hear of a new `model` path puts the old model there

Rank 3, open.

Found by the model that wrote the fetching, and reproduced by another.

**Seen.** A node starts with a new `model` path before any running node has that edit. Its folder there is empty, so it fetches the group's present model and serves it.
`synth` and `import` then refuse that folder. Once the group has changed, the node is refused by its fingerprint until the folder is emptied.

**Cause.** Hosts may keep one model at different paths. So if no running node lists a path, the asker [goes by its group](../weights-from-peers.md#which-model), and a new model's path looks the same.

**Why it stays.** Waiting instead would keep every host with a path of its own from fetching. Replacing the folder later would delete what may be the last copy of the old model.
A fingerprint in the cluster file would settle it, but 0.13.1 ignores a file with an unknown key. `moehub deploy` avoids it, since it gives each host the new model's manifest before the edited file.

**Test.** `test_a_path_that_no_peer_has_been_told_of_is_kept_for_the_new_model` is expected to fail.
