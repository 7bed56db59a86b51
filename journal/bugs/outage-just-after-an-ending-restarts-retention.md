# A power cut just after `[DONE]` began the stream's retention again

Rank 3, fixed.

**Found by** an independent tester, a model. All coordinators lost power as the client got its last token, and stayed down for twice the retention. The answer was then read with 200.

**Cause.** The last token is delivered one commit before the ending is dated. After a start the ending was found again, and dated then.

**Fix.** Each member saves its time with the last token, or with a cancel that it accepts, and lists it to its peers. The ending is dated when a majority had that token. One member's own date would not do: if only it had the token, the answer would expire before anybody could read it.

**Cost.** A stream's tokens are written once more at its end.

**Tests.** `LingeringText.AnOutage*` and `ButALastTokenThatOnlyOneMemberHadBeginsNone`.
