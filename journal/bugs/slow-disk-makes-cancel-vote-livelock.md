# With a slow disk in the majority, a cancel was never decided

Rank 2, fixed.

A check by a model stopped one coordinator and delayed another's syncs by 2 s.

A member called a higher ballot after at most 3.2 s, even over its own. A ballot needs two commits, so each was outbid
first.

The timer now runs only once this member and a majority have written the latest ballot, and allows for a proposer as
slow as this member. Diverged streams keep the plain timer, since their members may be unable to accept.

Test: `Voting.ACancelWaitsForASlowPeerThatItNeeds`, `Voting.ACancelAtASlowMemberThatIsNeededIsDecided` and
`Voting.ACancelIsDecidedWhenEveryDiskIsSlow`.
