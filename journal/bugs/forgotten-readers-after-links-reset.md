# After its links were reset together, a gateway left readers behind

Rank 3, fixed.

Found in a check by a model.

**Seen.** Streams whose clients had left were still computed 20 s later.

**Cause.** The relay moved its readers to a second coordinator's new link, and then heard that the old one had broken. It took the readers for lost, and moved on without detaching them.

**Fix.** It detaches a reader whenever it leaves a coordinator. A relaying coordinator counted all three as tried in the same way, so it now goes round once more before it gives an error.

**Cost.** When a whole group dies, its relayed readers hear so up to 0.2 s later.

**Test.** `RelayTest.LinksThatBreakTogetherLeaveNoReaderBehindAndEndNoAnswer`.
