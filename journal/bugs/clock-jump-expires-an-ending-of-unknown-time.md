# A clock jump at one coordinator could expire everywhere a stream that had ended while the time was unknown

Rank 1, fixed.

**Found in** a check by a model, which read it in the code. A unit test then showed it. No release had this.

**Cause.** The [fix for such endings](ending-at-unknown-time-extends-a-streams-life.md) timed their retention by one member's monotonic clock.

**Fix.** It counts only the time that the member saw pass, so a pause lengthens that retention and a jump cannot shorten it.

**Test.** `AnEndingAtAnUnknownTime.IsNotCutShortByAJumpOfOneMembersClocks`.
