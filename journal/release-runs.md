# The runs behind 0.12.0's figures

0.11.0's figures came largely from disturbed hosts. For [these](../docs/reference/performance.md), the rule was fixed first: a run is disturbed if steal time averages over one core in the seconds
in which half of the machine is busy. None of the pairs was, though 0.9.0's first `scale` run was at the limit, and none was left out. All ran on 32 virtual cores of an AMD Zen 3.

| Pairs with 59caa6e | Build | Seeds | Most cores stolen in a pair |
|---|---|---|---|
| `scale`, also with 4 bits | 3d13025e | 247741, 551553, 316865 | 1.0, 0, 0 |
| Fernhollow, both layouts | 3d13025e | 602792, 483364, 755316 | 0, 0.1, 0 |
| `slice` | 532b09e4 | 859053, 158104, 629225 | 0.1, 0.1, 0.2 |

Four-bit experts were no faster than int8 in `scale`. In `per-layer` the p99 first token was later than 0.9.0's in two pairs; in one more pair, after 30 s of warm-up, it was 391 ms against 446.

## The roofline

The peak is unsteady even without steal time. One thread multiplies 203 G/s alone and 102 at the worst among 30, probably when two virtual cores share a real one.
So `bench/real_size.py` now takes the higher of a measurement before and one after, which can only lower the share. Single measurements in the `scale` runs gave 3,060 to 3,557 G/s, and the higher ones 3,252 to 3,557.

## Crowds on earlier builds

The manual's table is of b6f87325. At ten times the capacity, 532b09e4 made only 85% of its peak with a p99 gap of 38.7 ms, and a second run had 41.7 ms.

## A rack and a change of model

`large_losses.py rack-kill` on 532b09e4 failed none of 296 requests, and all answers were right. Its longest pause was 411 ms, but 311 before the loss: 60 SDK users shared one Python process. Each now has its own.

`model_change.py` at first showed pauses of 1.2 to 1.5 s, and one failed request of 350. The script had given the new group only five workers, for which the planner chose `per-layer`, which crawls at a round trip of 8 ms.
It had also removed the old coordinators without waiting for `retention_s`; that is the likely cause of the failure, which was not traced. With both mended, one run of six users on a shared Zen 5 (b6f87325)
had a longest pause of 69 ms, and none of 69 answers failed or was wrong. The mended script has not been run with its 60 users.

## 0.11.0's pairs

Brackets mark a disturbed pair. Three more pairs of the default layout, on a badly overloaded host, gave 0.71, 1.04 and 1.14 times the rate of 0.9.0.

| Run | Version | Tokens/s in all | p99 gap, ms | Median first token, s | p99 first token, s |
|---|---|---|---|---|---|
| `scale` | 0.9.0 | (299); 439; 448 | (3,195); 1,499; 2,235 | (2.31); 1.37; 1.50 | (3.11); 1.78; 2.34 |
| | 0.11.0 | (1,049); 1,667; 1,548 | (1,036); 303; 291 | (1.31); 0.84; 0.81 | (2.25); 1.28; 1.27 |
| | With 4-bit experts | (865); 1,923; 1,546 | (2,212); 246; 297 | (1.23); 0.81; 0.85 | (7.73); 1.15; 1.70 |
| `slice` | 0.9.0 | (53; 50; 59) | (2,359; 6,231; 2,474) | (3.85; 4.59; 3.15) | (4.57; 7.04; 4.20) |
| | 0.11.0 | (78; 161; 35) | (1,270; 485; 8,978) | (3.23; 2.05; 9.20) | (5.30; 2.12; 9.20) |

| Layout | Version | Tokens/s in all | p99 gap, ms | Median first token, ms | p99 first token, ms |
|---|---|---|---|---|---|
| Default | 0.9.0 | (40,300); 42,300; (19,700) | (16.1); 14.7; (46.6) | (122); 114; (180) | (246); 211; (334) |
| | 0.11.0 | (27,200); 38,800; (23,600) | (37.1); 15.3; (50.7) | (163); 113; (215) | (745); 197; (684) |
| `per-layer` | 0.9.0 | (7,000); 12,300; 11,700 | (82.4); 43.0; 44.0 | (510); 334; 336 | (629); 447; 392 |
| | 0.11.0 | (18,100); 17,000; 16,600 | (28.3); 30.8; 30.7 | (274); 305; 295 | (1,127); 1,205; 1,001 |
