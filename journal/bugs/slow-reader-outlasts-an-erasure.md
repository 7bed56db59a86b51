# A reader that was behind could get erased text for two seconds

Rank 3, fixed.

**Found by** a model that compared the manual's pages. The API's said that such a reader is cut off within a second, and the limits said two.

**Cause.** A lane that can reach the group hears of an erasure within half a second. One that could not went on for the term of the last word that it had, which is 1.5 s, and noticed at its next sweep.

**Fix.** A member that has called a stream kept confirms no erasure of it for a second (`ReaderLeases`). The lane's majority and the erasure's share a member. A coordinator's last message, of which no majority knows, now counts for only 0.75 s.

Two simpler ways were declined. A term of 0.75 s for all would stall every slow reader behind a link with a round trip above half a second. Holding back every `DELETE` would make each take a hundred times as long.

**Cost.** Erasing a stream whose reader is behind takes up to a second. Such a reader behind a slow link may pause once, until a majority's first word.

**Limits.** Tokens that were already on a slow link to a reader that keeps up still reach it for 1.5 s, like those in its socket. A block of cache rows that another kept stream shares stays too, since that stream holds the same text.

**Tests.** `LeaseTerm.ALaneThatHearsNothingStopsWithinASecondOfTheEarliestConfirmationOfAnErasure` and `GoneStreams.AnErasureWaitsForTheLanesThatWereJustToldThatItsStreamIsKept`.
