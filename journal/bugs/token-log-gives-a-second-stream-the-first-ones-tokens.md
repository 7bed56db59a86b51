# The token log gave a key's second stream the first one's tokens

Rank 1, fixed.

**Found by** a tester, a model, that read how a start replays the log, and then showed it on real processes.

**How it showed.** A coordinator was frozen for longer than a keyed chat's life. The same key came again on the next day, with another date in its prompt, and that coordinator restarted within 8 s.
The client got yesterday's whole answer, even if that had been erased. With every coordinator frozen, 20 delivered tokens changed.

**Cause.** A run in the log names its record only by id. The second stream's record had no tokens yet, so the first stream's run from index 0 fitted it.
The only guard was that the log is cleared 8 to 16 s after a record goes, and that an erasure outlasts that. A member that drops the first stream late takes the second at once.

| Option | Verdict |
|---|---|
| A date in each run | 8 more bytes for each token, and it misses a record whose tokens are replaced after a divergence |
| The log's position in the record | `RecordProgress` also travels between members, for whom a position means nothing |
| **A slot lists the records that its commit wrote whole** | Chosen. A start skips those records' earlier slots. Only a record that is merely folded is left out, or an idle log would never be empty. Slots go oldest first, so the list outlasts what it hides |

A salvage can lose a slot or bring a deleted one back, as the tester also noted. So a salvaged store replays only the slots after the last gap.

**Cost.** About 20 bytes for each rewrite, and a slot for a commit that has no tokens. 0.14.0 skips the new field.

**Test.** `TokenLog.ARestartGivesAKeysSecondStreamNoTokenOfTheFirst`. Two of its 24 seeds fail without the fix. `NorDoesASalvageThatBringsBackOldSlots` has the salvage.
