# A keyed request runs again after it was read and erased

Rank 3, open.

The simulator found it in one seed of 30,000, which no longer shows it. A keyed request was saved while `moehub erase` was
under way, and another client opened it before it had a token. The command returned, and the gateway's retry began the stream
anew instead of getting 404. It needs no clock fault, and was not tried on real processes.

**Cause.** The request is dated before the cut-off, but its copies arrive after the members have listed what to erase, so it
gets no erasure of its own. The owner's erasure then drops a keyed copy without a driver, token or vote as a possible stray, and
leaves nothing that refuses its key. The retry is dated after the cut-off.

**Tried.** A member that has the copy open kept an erasure of that attempt. But a retry at members that have not heard of it
still runs. And by the code, that member then sends a `DELETE` before it tells its readers, which could erase a retry that was
acknowledged meanwhile. So it was left out. A cure needs a majority to save that the attempt was shown.

**Test.** `Strays.AKeyThatWasReadDuringAnOrderShouldBeRefusedAfterIt` is expected to fail.
