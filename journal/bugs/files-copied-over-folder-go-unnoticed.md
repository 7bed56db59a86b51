# Files that were copied back over a data folder went unnoticed, and undid a `DELETE`

Rank 1, fixed.

A check by a model copied a running coordinator's folder, erased a stream just as a peer fell silent, and later put the
copy back. No release had this code.

**Cause.** The marker file that shows such a copy was renamed only before a write while a peer was known to be away.
Silence takes half a second to show, and a peer that could not write counted as a witness although it saved nothing.

**Fix.** Every commit with a vote or a user's erasure now renames the marker. So does one more commit as soon as a peer
is found to be away or unable to write, which covers the tokens written meanwhile. Renaming at every commit was declined,
since tools that read the folder would then keep finding a file gone.

That left the tokens of half a second, if a peer fell silent and this member too stopped. So every commit now puts its
count into the name of an extended attribute of the folder, before it is reported. Copying files back leaves that name in
place, and a start that finds it ahead of the store makes a new marker. Where attributes cannot be set, the marker is
renamed instead. Files' change times were no use, since [`chown` moves them](chown-makes-intact-store-count-as-copied.md).

**Cost.** A second sync for votes and erasures, and two system calls for every commit: 27 µs beside a sync of 950 µs, as
medians of 600 on a busy ext4 disk.

**Third fix.** The attribute was not synced, so a power cut could take the last one, and a copy from just before it passed.
Setting the attribute before the write would make every crash in between look like a copy. So a commit that is not guarded now syncs the
folder before it is reported, and every commit takes two syncs. In a loop of just those system calls on a busy ext4 disk, the median of 300 went from 2.3 to 4.0 ms.
`RocksFolder.ACopyFromJustBeforeAPowerCutShows` takes away an attribute that was not synced.

**Tests.** `test_files_that_are_copied_back_are_noticed_though_no_commit_since_was_guarded`,
`RocksFolder.ACopyThatIsPutBackShowsAfterAnyCommit`, `CopiedDisks.HideNoTokensFromJustAfterAPeerFellSilent`,
`Erasing.IsGuardedAgainstACopyOfTheFolder`, `CopiedDisks.AVoteIsAlwaysGuarded`,
`CopiedDisks.WhatWasWrittenJustAsAPeerFellSilentIsGuardedOnceThatShows` and `CopiedDisks.APeerThatCannotWriteIsNoWitness`.
