# A refusal overstates the missing memory

Rank 3, open.

**Found by** a tester, a model, that followed the manual.

**How it shows.** Two workers that lack 1 MiB each for `medium` are told that they are short of 1.3 GB. `moehub up` can blame the planned streams where one whole context decides.

**Cause.** `find_shortfall` adds up the whole size of each copy that found no place, and ignores the room that is left.

**A fix,** not yet tried. Name the least `memory` of a worker that would fit, and what decides it.

**Test.** `test_a_shortfall_is_no_more_than_what_would_fit` is expected to fail.
