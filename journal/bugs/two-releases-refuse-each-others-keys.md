# During an upgrade, a keyed retry at a node of the other release got 503

Rank 2, fixed.

**Found by** the independent check, in a rolling upgrade and just after a change of model. Some keys were refused at every node for up to 26 s.

**Cause.** A search claimed its key for its epoch, which includes the version, although both releases give the stream the same id. Where the ids did differ, one member's objection was enough, and each
attempt claimed its own group first. So both could lose.

**Fix.** A claim is for an id, and a majority's claims are enough. If both attempts asked the lower of their groups, that one alone decided. Since then, [losers withdraw and try again](claim-on-a-key-is-lost-or-refuses.md) instead.

**Tests.** `KeyClaims.ReleasesThatGiveOneIdAreNoRivals` and `OfTwoEpochsThatSearchAtOnceOneMaySave`.
