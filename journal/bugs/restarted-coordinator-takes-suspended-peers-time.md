# A restarted coordinator took the time of a peer whose machine had been suspended

Rank 1, fixed.

A check by a model suspended one coordinator for 85 s, stopped the second and restarted the third. Erased and expired
streams were served again, and a new one was dated so early that it vanished when the second returned.

**Cause.** A member that starts took the time that any peer remembered. A memory runs on the monotonic clock, which a
suspension stops.

**Fix.** If a member without a memory has a later clock, the time is unknown unless a majority is against it. That alone
would have undone [the fix for one fast clock](one-fast-clock-stops-expiry-and-deadlines.md), which looks the same. But
a monotonic clock outlasts a restart: if the peer finds that it has kept pace with its own, it was not suspended, and says so.

A simulation then showed that heartbeats which waited during a suspension hid up to `max_clock_skew_s` of it from that test. It
now compares the two memories themselves (`DoubtedTime.NorOfOneThatWakesToTheHeartbeatsOfTheMeantime`).

Elsewhere, a member could [date a request just as it woke](request-at-waking-machine-is-dated-in-the-past.md).

**Cost.** With one coordinator of three away, another that reboots with a fast clock makes new requests get 503, until that
clock is mended or the third returns.

**Tests.** `DoubtedTime.AMemberThatRestartsDoesNotTakeTheTimeOfOneThatWasSuspended`,
`DoubtedTime.ARequestThatWasDatedBeforeASuspensionShowedIsNotSaved` and `Clocks.AfterARebootWithAFastClock*`.
