# During the upgrade, a follow-up got 503 if its parent's group still ran 0.12.0

Rank 2, fixed.

**Found by** a tester of upgrades, a model, on real processes before the release. Keyed follow-ups failed after 9.5 s, and others took that long.

**Cause.** The follow-up waited for a mark from its source's group, and 0.12.0 does not know the question.

**Fix.** It still asks, but goes on once news that is later than the request shows that group below format 6. A group takes all streams from before its rise to be marked.
Older news would not do, since the group may have risen and made the source meanwhile. Nor does a low format count once a higher one has been heard.

**Cost.** In the middle of the upgrade, such a follow-up waits for a round or two of gossip. It also lacks, as in 0.12.0, [the check](waiting-follow-up-saves-erased-text-in-an-added-group.md) that a group added in the meantime needs.

**Tests.** `CopyDeskTest`.
