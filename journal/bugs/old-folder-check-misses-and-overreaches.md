# The check for forged control tokens in old folders missed some templates, and refused the model's own words

Rank 2, fixed.

**Found by** the tester of the clients' fixes, a model. If the template built a control token from parts, nothing was checked. And a follow-up got a 400 when the model itself had made such a token.

**Cause.** The check needed the newest rules to accept the template, and it covered every turn.

**Fix.** Without such a template it checks each text that the request gives. A token that is split over two fields is then missed. The assistant's turns are not checked, so text that a user talks the model into spelling can still become a control token there, as in 0.7.0.

**Test.** `OldFolder.RefusesAUsersControlTokenButNotTheModelsOwn`.
