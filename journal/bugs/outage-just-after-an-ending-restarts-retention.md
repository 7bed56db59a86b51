# A power cut just after `[DONE]` begins the stream's retention again

Rank 3, a limit.

**Found by** an independent tester, a model. All coordinators lost power as the client got its last token, and stayed down for twice the retention. The answer was then read with 200. Its deadline plus its retention still bounds that.

**Cause.** The last token, like a cancel's answer, goes out one commit before the ending is dated. After a start the ending is found again, and dated then.

**Tried, and undone.** Each member saved its time with the last token, and the ending was dated when a majority had had it. That [lost answers when disks stalled](disk-stall-expires-an-answer-before-it-is-saved.md), which is worse.

**No fix is free of that loss.** Take the disks as they are when the last token goes out. The same bytes are there if their last sync hangs until the power is cut, so that nobody could read the answer.
A start after the retention must expire it in the first history and keep it in the second. Holding the token until a majority has saved a dated ending only chooses to expire both, and would end every stream a commit and a round trip later.

**Test.** `LingeringText.AnOutageJustAfterAnEndingKeepsTheAnswerForOneMoreRetention` asserts the default, which is to keep the answer.
