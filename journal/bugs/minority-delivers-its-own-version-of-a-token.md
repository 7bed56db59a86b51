# After a miscomputation and a split, two readers got different tokens for one index

Rank 1, fixed.

**Found by** the simulator, in one seed of about 40,000, and traced by a developer, a model. It needs five coordinators and a machine that computes wrongly, but no lost disk. It was not run on real processes.

**Seen.** Two coordinators were cut off, and one of them made a wrong token, which both stored. The other three saved and delivered the right one. When the links returned, the second of the two delivered the wrong one as saved.

**Cause.** A member remembers how many of a peer's tokens equal its own, and takes the peer's count of saved tokens up to there. The peer had replaced its run by the majority's. That was noticed only if the new run had the very same length.
So the peer's count, which was about the majority's tokens, was applied to the minority's.

**Fix.** A peer's count is taken only from a report whose own hash has been compared. What is known to be equal is forgotten when a report is shorter, or differs and comes with another place in a vote.

**Cost.** A member that is behind a peer's report uses that peer's count only once its own tokens have arrived. Its count of a majority's reports is as quick as before.

**Test.** `TwoVersions.APeerThatChangesSidesDoesNotVouchForItsOldOne`. Without the fix it fails for a shorter run, as in the seed, and for a longer one.
