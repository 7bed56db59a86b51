# A flex request got neither an answer nor an error from a group that computed nothing

Rank 2, fixed.

The simulator found it, with seed 91009541 of 0.12.0, and a model traced it.

**Cause.** A coordinator sends a flex request back to its lane after `queue_timeout_s`. If that lane is another node's, the group seemed
idle until the request came again, and began to time its stall afresh.

**Fix.** A coordinator counts as having a request for 3 s after it has sent one back, and its peers hear so. Keeping the stall's start
through any idle time was the other choice, but rare short requests could then add up to a false stall.

**Cost.** `flex_queued` can show 1 for 3 s after the last such request has left.

**Test.** `QueueWaits.AFlexRequestThatKeepsComingBackLearnsThatNothingIsComputed`.
0.12.0 with this change alone passes that seed, but the run then takes another course, so that shows little.
