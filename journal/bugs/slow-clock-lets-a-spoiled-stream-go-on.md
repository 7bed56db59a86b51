# A coordinator with a slow clock let a spoiled stream go on unchecked

Rank 1, fixed.

**Found by** the simulator: `--bad-core --replay 3899169502` at 5f7e56bd. No release had it.

**Showed** After a conviction, one coordinator found a stream's wrong token. Another took the stream over before the vote had ended it, and computed on.

**Cause.** A hub checks the streams that were made before its coordinator heard of the conviction. That time came from the machine's own clock, which was 10,000 s slow.

**Fix.** It is the latest of that clock, the group's time and the convicted node's clock. A time that is too late only has more streams checked.

**Two rules were wrong** in the same run, and each now allows what the manual states:

| Seed | The rule demanded | The manual says |
|---|---|---|
| `--bad-core` 3899169424 | A token within 30 s, though checking 127 tokens on links of 15 ms takes longer | A checked stream pauses for about as long as it had run. After a conviction the limit grows by the run's time so far. That stream was checked a second time after a change of driver, which is a [known issue](../../docs/known-issues.md#silence-and-pauses) |
| `--changing-groups` 3899169356 | That a table has a group in the very instant in which its nodes start | A census stands for a second, and so a group is exempt for its first |
