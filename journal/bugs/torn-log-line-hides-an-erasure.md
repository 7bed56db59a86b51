# A restore skipped an erasure that followed a torn line

Rank 1, fixed.

**Found by** a model that read the code.

**Cause.** Any quotation mark before a message made it pass for a user's quoted text, so a line that was glued to a torn one was skipped. And a line that was torn inside its last number passed for whole.

**Fix.** A message is quoted only if a quotation opens before it and closes after it, at the same depth of escaping. A line without a mark needs its line end, and an erasure a whole time
and `found=`. Otherwise the restore names the line and changes nothing. A torn `after=` links nothing.

If a collector gives a torn line an end, only the next marked line shows the tear, as a gap. Lines of 0.12.0 have no such link, and a `length=12` may then have been `123`.

**Tests.** `ErasureLog.NoTearHidesAWholeLineOrChangesWhatOneSays` tears and glues at every byte. See also `ErasureLog.ATornTimeIsNoticedEvenIfACollectorEndsItsLine`.
