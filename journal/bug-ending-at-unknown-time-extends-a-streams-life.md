# A stream that ended while the time was unknown was kept until its deadline plus the retention

Rank 3, partly fixed.

A tester, a model, saw it in the code, and a unit test showed it. Two coordinators restart with clocks that disagree while
the third is away. An ending is then dated by the faster one, so that no life is cut short. A stream with
`"store": false` could stay for an hour instead of a minute.

The member that dates such an ending now also times the retention by its monotonic clock. Once that is over and the time
is known, it expires the stream, and its peers follow. That costs nothing.

It is open if every member that dated the ending restarts before then, since no disk says how long ago it was. The stream
still goes by its deadline plus the retention. Holding endings back until the time is known would stall finished answers.

Test: `AnEndingAtAnUnknownTime.*`, of which `ShouldHaveTheUsualLifeAfterARestart` is expected to fail.
