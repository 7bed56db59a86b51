# A spare brace hid that a member was in the wrong object

Rank 1, fixed in 0.15.0.

**Found by** the seeded property of slips, which a model wrote.

**How it showed.** With a brace too many, `{"d": {"k": {}, "m": 1}}` became `{"d": {"k": {}}, "m": 1}` in a whole call.

**Cause.** The reader dropped any brace after a call's last, since trained models often write one there.

**Fix.** It still does, unless a member follows an object in the arguments. Only then can the brace have come too soon.

**Tests.** `CallProperties.AfterOneSlipACallIsRightOrNotRun`.
