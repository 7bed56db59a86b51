# A keyed request runs again after it was read and erased

Rank 3, fixed.

The simulator found it in one seed of 30,000. A keyed request was saved while `moehub erase` was under way, and another
client opened it before it had a token. The command returned, and the gateway's retry began the stream anew instead of getting 404.

**Cause.** The request is dated before the cut-off, but its copies arrive after the members have listed what to erase, so it
gets no erasure of its own. The owner's erasure then dropped a keyed copy without a driver, token or vote on an ending as a possible stray, and
left nothing that refuses its key. The retry is dated after the cut-off.

**Tried first.** Only the member that had the copy open kept an erasure of that attempt. A retry at members that had not heard of it
still ran. That member also sends a `DELETE` before it tells its readers, which could then have erased the acknowledged retry.
So a majority has to save that the attempt was shown.

**Fix.** The vote between attempts already does that: nothing is shown before a majority has accepted it. A copy with an acceptance
now leaves an erasure of that attempt. Any retry's majority includes one such member, so no retry is acknowledged and the `DELETE` has nothing to harm.
If only a minority had accepted, nobody had it open, no `DELETE` is sent, and the erasure's cut-off spares the retry.

**Tests.** The three of `AKeySavedDuringAnOrder`. The first two fail without the fix, and the third guards the minority's case.
