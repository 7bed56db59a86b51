# With one clock 20 s ahead, a request outlived its 404 and `moehub erase`

Rank 1, fixed.

A check by a model found it with one fast clock and two cuts in a row.

With two members in reach, the group's time is the later clock, and it falls back when the third takes the fast one's
place. A stranded request was then dated after the denial or the cut-off that should have covered it.

A record now counts as created at the time that a majority of clocks has reached. Cut-offs and denials use a time that a
majority has not passed, and since majorities overlap, that is never earlier. The deadline is still counted from the
later time.

Two edges were read in the code, and not run. An order to erase that took effect late
[covered later streams](late-erase-covers-later-streams.md), which has been mended since. And a request that is held up on its way while the time
falls back can pass for that much newer than it is.

Test: `Erasing.ReachesARequestThatAFastClockDated`.
