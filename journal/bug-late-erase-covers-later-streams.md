# An unconfirmed `moehub erase` that took effect late erased streams begun after it

Rank 1, partly fixed.

A model read it in the code, and a unit test then showed it. With one clock 20 s ahead and the third coordinator away, a
stream that began after the cut-off was given was erased when the order's second step arrived.

**Cause.** The cut-off is by the later clock, and a record is dated by the earlier. A member dated new records after the
cut-off only once it held the erasure itself.

**Fix.** The first step has a majority save a notice of the cut-off before it gives it out. A member that holds the notice
dates the owner's new records after it, and keeps out a new one that is dated before. So no such record is acknowledged.
A member that missed the notice [dates its request again](bug-confirmed-erase-refuses-later-request.md).

**Cost.** One more commit for each `moehub erase`.

**On the way.** At first the notice kept out every such copy that nobody had acted on. The simulator found an acknowledged
request that could then not be read while one of its two holders was down. Now only a copy that its maker has yet to
acknowledge is kept out.

**Limit.** A request that got no acknowledgement, because its coordinator missed the notice and then failed, keeps its early
date. Two members cannot tell it from one that was acknowledged before the order.
`AnUnconfirmedOrder.ShouldSpareARequestWhoseMakerMissedItAndFailed` shows it, and is expected to fail.

**Tests.** `AnUnconfirmedOrder.*` and `Erasing.ACutOffThatIsNeverUsedKeepsNoAcknowledgedRequestOut`.
The simulator no longer excuses any stream that begins after a cut-off, and begins some
just before a late copy of the order, which catches the planted bug `erase-past-the-cut-off`.
