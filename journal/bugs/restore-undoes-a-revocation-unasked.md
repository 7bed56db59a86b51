# A restore with no option brought a revoked key back

Rank 1, fixed. It was never released.

0.13.1 refused a restore without logs that went back to the backup. [The fence](../a-restore-fences-the-past.md) removed that check, and asked
the operator only about streams. So a backup whose streams had expired was restored with no option and no logs. A key that had been revoked since
then worked again, if the hosts' keys files were stale. They can be, since a revocation holds without a `push`.

The manual's block pushed the keys file, which does not help if `cluster/` came from a backup too. The `push` then even overwrote the hosts' newer copies,
before any refusal. And a script written for 0.13.1 has no `push`.

| Option | Result |
|---|---|
| Demand logs that begin before the backup | Not built. That is the proof from logs again, and misses a log without its end |
| Let the manual's block vouch, after its `push` | Not built. The block cannot know that `cluster/keys.toml` is the latest |
| Let `--accept-undone-erasures` cover it, as in 0.13.1 | Not built. An operator who wants the streams would never be told about keys |
| **Ask the operator** | Chosen. It costs one option in every restore of a cluster with keys |

Such a restore now needs `--accept-undone-revocations`. The block pushes only after its dry run has passed.

Tests: `test_restoring_keys.py`.
