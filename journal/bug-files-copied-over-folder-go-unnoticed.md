# Files that were copied back over a data folder went unnoticed, and undid a `DELETE`

Rank 1, partly fixed.

A tester, a model, copied a running coordinator's folder, erased a stream just as a peer fell silent, and later put the
copy back. No release had this code.

**Cause.** The marker file that shows such a copy was renamed only before a write while a peer was known to be away.
Silence takes half a second to show, and a peer that could not write counted as a witness although it saved nothing.

**Fix.** Every commit with a vote or a user's erasure now renames the marker. So does one more commit as soon as a peer
is found to be away or unable to write, which covers the tokens written meanwhile. Renaming at every commit was declined,
since tools that read the folder would then keep finding a file gone.

**Cost.** A second sync for those commits.

**Limit.** If a peer falls silent and this member too stops within that half second, a copy from before can hide the last
tokens, as a snapshot can. They are computed again. Only guarding every commit would close this, at a second sync for
every token. `CopiedDisks.ShouldHideNoTokensFromJustAfterAPeerFellSilent` shows it, and is expected to fail.

**Tests.** `Erasing.IsGuardedAgainstACopyOfTheFolder`, `CopiedDisks.AVoteIsAlwaysGuarded`,
`CopiedDisks.WhatWasWrittenJustAsAPeerFellSilentIsGuardedOnceThatShows` and `CopiedDisks.APeerThatCannotWriteIsNoWitness`.
