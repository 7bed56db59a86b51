# A reader that is behind can get erased text for two seconds

Rank 3, open.

**Found by** a model that compared the manual's pages. The API's says that such a reader is cut off within a second, and the limits say two.

**Cause.** A lane that can reach the group hears of an erasure within half a second. One that cannot goes on for the term of the last word that it had, which is 1.5 s, and notices at its next sweep.

**Not tried.** A term of 0.75 s would pause every slow reader behind a link with a round trip above half a second. Holding back each `DELETE`'s answer for 0.75 s would also do.

A block of cache rows that another kept stream shares outlives the erasure too. That stream holds the same text, so nothing can remove it.

**Test.** `LeaseTerm.ShouldCutOffAReaderWithinASecondOfAnErasure` is expected to fail. It compares only the constants.
