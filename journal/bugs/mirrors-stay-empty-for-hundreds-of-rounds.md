# Mirrors in step stay empty for hundreds of rounds

Rank 2, open.

**Found by** a tester, a model. Three of four workers restarted 40 rounds apart. The status called any node safe to stop, and a freeze of the fourth paused streams for 9 to 24 rounds.

**Cause.** A catch-up takes only from caches that are not lent, with 256 KB unanswered for each peer. In step they are lent for nearly the whole round.

**Not tried.** Send whole blocks from the store during the round. Bursts of 8 MB between rounds gave pauses of 3 to 7 rounds on loopback.

**Test.** `SlowRounds.MirrorsAreWholeAgainTwentyRoundsAfterARestart` is expected to fail.
