# Polls got 503 while they waited for tokens that only a dead coordinator had held

Rank 3, fixed.

A model read it in the code, and a unit test showed it.

A poll waits until as many tokens are saved as any member holds. That count was the highest ever heard, so after a driver
died with unsaved tokens, every poll waited until they had been computed again, and got 503 if nothing was computing.

The count now comes only from the members that answered this poll's question.

Test: `Lagging.APollDoesNotWaitForTokensThatWentWithAPeer`.
