# A client that has just hung up in its key's line still uses the rate

Rank 3, fixed.

**Found by** a tester of [an earlier fix](request-that-left-the-line-is-granted.md), a model, on real processes.

**How it shows.** Six requests wait for a key's only slot, and their clients hang up in an orderly way. If the slot comes free 0.3 s later, five or six count against `requests_per_minute`, though none runs. After 1.5 s, none does.

**Cause.** Such a client looks like one that has closed only its sending half, until it answers a knock with a reset. So it stays in the line until then, and a grant counts its prompts.

Giving the prompt back whenever no stream was saved was the first plan. It would not have been enough: such a request is sent and saved before the reset comes.
Dropping whoever `may_have_left()` would drop half-closed clients, who are promised an answer.

**Fix.** A waiter whose input has ended asks for nothing for a second, in which the knock is answered. Those behind it go ahead. Three other ways to lose a prompt are closed too:
a grant that reaches a waiter who has gone, a grant that is on its way when its want is withdrawn, and a request that leaves while no coordinator has it.

**Cost.** A half-closed client can be overtaken for a second, once.

**What still counts.** A request that a coordinator has and has not answered may be saved, so it counts though its client leaves. Otherwise a key could begin
background or keyed streams without limit, by hanging up at once.

**Tests.** `HangUps`, `KeyLimitsTest.PromptsThatAreWithdrawnAtAnyMomentDoNotCount` and `test_a_client_that_has_just_hung_up_in_the_line_is_granted_nothing`.
