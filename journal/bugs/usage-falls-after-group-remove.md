# Usage fell after `group remove --and-saved-streams`

Rank 1, fixed.

Two testers, both models, found it on real processes: one of upkeep and one of several groups. A model was tried on standby and then removed. It
answered ten more requests before the new file reached the nodes, and `moehub usage` fell from 20 to 10.

**Cause.** The command copied one reading of counts that could still rise. Nothing told the group to stop.

**Fix.** A group has a saved state, a row of its ledger. The command closes it, and only then asks each coordinator what it holds. A closed group
saves no stream and takes no guest. Its usage is read once it has no stream and no list that counts late, and again after the hand-over.
`--lose-streams` stops the saved streams instead of waiting for them. Orders are numbered, so a closing that was held up cannot undo a later `group
switch`. A coordinator begins streams only within 8 s of reading a majority's ledgers, which binds one that is absent.

**Declined.** Giving the streams up by erasing each key's would have logged lines that a restore applies to every group.

**Cost.** A few look-ups in the ledger for each request. With a coordinator absent, a removal takes 14 s more. Closing needs store format 6, so a
group cannot be removed in the middle of its upgrade.

**Test.** `test_a_group_counts_nothing_after_its_hand_over_until_it_begins_anew` and `ClosureTest`.
