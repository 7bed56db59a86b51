# An unconfirmed `moehub erase` that took effect late erased streams begun after it

Rank 1, fixed.

A model read it in the code, and a unit test then showed it. With one clock 20 s ahead and the third coordinator away, a
stream that began after the cut-off was given was erased when the order's second step arrived.

**Cause.** The cut-off is by the later clock, and a record is dated by the earlier. A member dated new records after the
cut-off only once it held the erasure itself.

**Fix.** The first step has a majority save a notice of the cut-off before it gives it out. Every request now asks a
majority before it is saved anywhere, as keyed ones always did, and is dated after any cut-off in the answers.

**Cost.** One more commit for each `moehub erase`. One round trip between coordinators, with no sync, for each request that
comes straight to a coordinator without a key.

**On the way.** At first such a request was saved at once, kept out by the peers that held the notice, and dated again by its
maker. That [hid an acknowledged request](unused-cut-off-keeps-acknowledged-request-out.md) until it was narrowed, and
left the early date if the maker failed. Storing the time of sending would not help: by a slow clock, a request from just
after the order looks like one from before it. Asking first replaced all of that code.

**Tests.** `AnUnconfirmedOrder.*` and `Erasing.ACutOffThatIsNeverUsedKeepsNoAcknowledgedRequestOut`.
The simulator no longer excuses any stream that begins after a cut-off, and begins some
just before a late copy of the order, which catches the planted bug `erase-past-the-cut-off`.
