# After `moehub erase`, a follow-up of responses in two groups got 503 if their clocks differed

Rank 3, fixed.

**Found by** a tester, a model. With one group 12 s ahead, it erased a user, made a new response in each group, and referred to both. All 32 such requests got 503. 0.13.0 does the same.

**Cause.** `src/api/erasing/sources.cc` took one oldest date from several groups' clocks, so a new source seemed older than the faster group's cut-off.

**Fix.** A follow-up carries an oldest date for each group in which it read a source. Each of those groups checks its own date. The follow-up's group corrects each date by that group's lead, and checks the oldest.
A lane of 0.13.1 sends one date, which is taken as before.

**Tests.** `SourcesInTwoGroups` tries either clock ahead, with each source before or after the erasure. With one date, 4 of its 24 cases fail. `Sources.HaveAnOldestDateInEachGroup`.
