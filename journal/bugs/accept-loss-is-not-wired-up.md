# declare-lost had its --accept-loss flag before the server had the route

Rank 1, fixed.

**Found in** a check by a model, at a commit between the two halves of [that fix](known-9-declare-lost-gives-up-tokens.md). The flag got "no such route", and the plain command still gave up tokens.

**Cause and fix.** The client's half was committed first. The server's half added the route and the refusal.

**Test.** `test_giving_up_delivered_tokens_takes_a_word_of_its_own` runs the command both ways.
