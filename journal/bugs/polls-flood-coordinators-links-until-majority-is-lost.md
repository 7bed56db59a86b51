# Polls flooded the coordinators' links until the majority was lost

Rank 2, fixed.

A check by a model found it. With links of 10 Mbit/s or less, 12 clients polled running responses at other coordinators than
those that streamed them. Up to 63% of health checks gave 503, though nothing had failed. 0.7.0 and 0.8.0 have it.

Such a reader waits for a majority to say that the stream still runs, and it asked at every review of the stream. A question counts as
a change of the record. At a coordinator that neither drives nor follows the stream, the driver always looks new, so each change brought
a review. One poll sent 8,000 questions in a simulated round trip of 40 ms, and they held up the heartbeats.

A reader now leaves at least 100 ms between its questions, whatever causes the reviews. Snapshots for follow-up turns, resumes and
keyed retries ask in the same place.

Cost: if a question is lost or a peer is unsure, such a reader waits up to 350 ms for the next.

Tests: `StreamServiceTest.APollAtAMemberThatNeitherDrivesNorFollowsAsksEachPeerOnce`, and `APollWhoseQuestionIsLostAsksAgain`, which passed before too.
The simulator's links have no limit of bandwidth, so the flood did no harm there.
