# A restarted coordinator took the time of a peer whose machine had been suspended

Rank 1, fixed.

A tester, a model, suspended one coordinator for 85 s, stopped the second and restarted the third. Erased and expired
streams were served again, and a new one was dated so early that it vanished when the second returned.

**Cause.** A member that starts took the time that any peer remembered. A memory runs on the monotonic clock, which a
suspension stops.

**Fix.** If a member without a memory has a later clock, the time is unknown unless a majority is against it. That alone
would have undone [the fix for one fast clock](bug-one-fast-clock-stops-expiry-and-deadlines.md), which looks the same. But
a monotonic clock outlasts a restart: if the peer finds that it has kept pace with its own, it was not suspended, and says so.

Elsewhere, a request that a member dated just as it woke could be saved with that date. Peers now ignore one that is dated
further back than twice `max_clock_skew_s` plus the longest delay.

**Cost.** With one coordinator of three away, another that reboots with a fast clock makes new requests get 503, until that
clock is mended or the third returns.

**Tests.** `DoubtedTime.AMemberThatRestartsDoesNotTakeTheTimeOfOneThatWasSuspended`,
`DoubtedTime.ARequestThatWasDatedBeforeASuspensionShowedIsNotSaved` and `Clocks.AfterARebootWithAFastClock*`.
