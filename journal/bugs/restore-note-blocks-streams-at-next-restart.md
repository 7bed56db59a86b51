# After an old backup was restored with one host dead, the next restart made every saved stream 503

Rank 2, fixed.

**Found in** a check by a model. No release had this.

**Cause.** `declare-lost --accept-loss` wrote a [takeover note](removed-coordinators-return-as-intact-majority.md) whenever it named a running coordinator, also to accept a guessed retention or a salvage. At their next start the folders did not know the note's number, and waited for the dead peer.

**Fix.** The note is written only when folders of a former group [may be](salvaged-takeover-writes-no-note.md) left out. It is readable whatever the umask. After a true takeover the command and the manual now say to restart the coordinators while all are up; handing the number to running coordinators would spare that, and is not done.

**Test.** `OldBackup.GoesOnWithoutAPeerWhenTold` checks the decision, and that check's script the whole.
