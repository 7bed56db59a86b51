# The check for forged control tokens in old folders missed some templates, and refused the model's own words

Rank 2, fixed.

**Found in** a check by a model. If the template built a control token from parts, nothing was checked. And a follow-up got a 400 when the model itself had made such a token.

**Cause.** The check needed the newest rules to accept the template, and it covered every turn.

**Fix.** Without such a template it checks all that the request gives, joined. At first it also spared the assistant's turns, so text that a user talked the model into spelling could still become a control token there. Now
[every turn is checked](../outdated-folders.md): such a follow-up would get other ids than a new import gives it, and its 400 says to import again.

**Test.** `OldFolder.RefusesAControlTokenInAnyTurn`.
