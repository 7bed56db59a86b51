# A new driver made saved tokens again while its readers waited

Rank 3, fixed.

**Found by** the simulator's rule against false stalls, in `--large-experts --wide-teams` seed 2860613718 of b0c00fcd. A round took about 0.43 s there, and `stall_timeout` was 2.9 s.

**Cause.** A driver starts its hub from the tokens that are saved at that moment, but an earlier driver's may be on their way to the disks. Here 6 were saved at the start, and 18 only 70 ms later.
The hub made those 12 again, one a round. Readers had them already, so they saw no progress and were told of a stall. A driver may be 64 tokens ahead of the disks, so the pause could last that many rounds.
The scenario's timeouts were not at fault: they hold six rounds.

**Fix.** When a driver's hub makes a token and at least two later ones are saved, the driver starts it again from the record. The runners keep their rows, and compute the saved tokens together.
Starting again as soon as the record passes the hub was not tried. While the earlier driver goes on, that could break off a replay again and again.

**Test.** `StreamServiceTest.ANewDriverSkipsTokensOfTheOldOneThatAreSavedAfterItsStart`. With the fix, the seed's stream ends at 21.1 s of simulated time instead of 25.2 s, and no reader is refused.
