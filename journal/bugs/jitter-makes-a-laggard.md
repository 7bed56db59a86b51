# Jitter on all links alike made a laggard of a sound holder

Rank 3, fixed.

**Found** when speculative decoding changed the traffic of a test that had passed with its one seed. It needs no guessing: when every simulated link went from 1 ms to
between 1 and 31 ms, 71 of 200 seeds marked a holder as lagging within 3 s. That moved its streams, and changed no answer.

**Cause.** The first guess was that one link's samples stay near each other, and so differ from another's by chance. A trace of 14 wrong verdicts showed otherwise: all came 40 to 50 ms after the change.
The hub had taken its runners for silent, and probed them in a burst. One runner's eight echoes came first. The others still read 2 ms, because an echo that is late counts only after 60 ms.

**Fix.** A holder that is compared with a suspect counts as at least as slow as its oldest unanswered probe. Now none of 300 seeds makes a laggard.

**Test.** `JitteryLinks.MakeNoLaggard`, which expected the failure. `NobodyLagsWhenAllAreSlowAlikeOrBusy` runs with guessing again.
