# A second restore, or one onto an empty disk, added no usage

Rank 2, fixed.

Found in a review and in a check, both by models. After every disk was lost, a backup with 4 requests was restored, 3 more were served, and then a later
backup with 9 was restored. Usage was 7 and not 12. A backup that went onto an empty disk, whose peers had counted on from nothing, was lost in the same way.

**Cause.** An owner had one total, and the later one replaced the other.

**Fix.** Each restore begins an [era](../exact-usage.md#restores) with totals of its own.

**Tests.** The three of `TwoBackups`.
