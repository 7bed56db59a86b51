# A stream that ended while the time was unknown was kept until its deadline plus the retention

Rank 3, fixed.

A review by a model saw it in the code, and a unit test showed it. Two coordinators restart with clocks that disagree while
the third is away. An ending is then dated by the faster one, so that no life is cut short. A stream with
`"store": false` could stay for an hour instead of a minute.

The member that dates such an ending now also times the retention by its monotonic clock. Once that is over and the time
is known, it expires the stream, and its peers follow.

The first fix kept that timer only in memory. Now the stored ending says that it needs one, and a start begins it again,
since no disk can say how long the member was down. So the stream goes at most one retention after that start.
Holding endings back until the time is known would have stalled finished answers.

**Cost.** Store format 4, and 8 bytes for each finished stream.

Test: `AnEndingAtAnUnknownTime.*`.
