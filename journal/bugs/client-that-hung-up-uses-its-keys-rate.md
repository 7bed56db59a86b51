# A client that has just hung up in its key's line still uses the rate

Rank 3, open.

**Found by** a tester of [an earlier fix](request-that-left-the-line-is-granted.md), a model, on real processes.

**How it shows.** Six requests wait for a key's only slot, and their clients hang up in an orderly way. If the slot comes free 0.3 s later, five or six count against `requests_per_minute`, though none runs. After 1.5 s, none does.

**Cause.** Such a client looks like one that has closed only its sending half, until it answers a knock with a reset. So it stays in the line until then, and a grant counts its prompts.

No fix has been tried. Asking `may_have_left()` in `SlotLines` would drop half-closed clients, who are promised an answer. The line would have to knock before it asks for them.

**Test.** `test_a_client_that_has_just_hung_up_in_the_line_is_granted_nothing` is expected to fail, but not strictly, since it is a race.
