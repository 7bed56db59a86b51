# Even gaps

## The problem

With the mean gap at 8 to 9 ms, the p99 was 17 to 19 ms. No one cause was left: five queues in a row, an fsync on a
shared disk and a host that takes a virtual core away for milliseconds each added their part, and removing hedging or
forwarding moved nothing. But a stream that is late with one token is not slow. It only needs something in hand.

## Options

- **Make the mean smaller.** A p99 of 14 ms would need a mean under 7 ms, and the machine was full.
- **Cap every stream's rate,** so that decoding runs ahead into a reserve. Not built: the right cap differs with each
  model, machine and load, and it would slow a lone stream for nothing.
- **Follow each stream's own pace.** The API lane writes at 112% of the usual gap when it holds one token, 106% with two,
  100% with three, and faster beyond. Chosen.

| Two consecutive runs | Tokens/s a stream | p50 gap | p99 gap |
|---|---|---|---|
| Each token written at once | 107 | 9.1 ms | 18.6 ms |
| With the reserve | 96 | 10.4 ms | 13.8 ms |

The rates differ by the machine's noise; later runs with the reserve gave up to 135. It cannot change a rate, because it
never holds more than seven tokens and gives them all up at the end.

## The cost

This hides jitter and does not remove it. In mid-answer a token reaches the client about three gaps later than it
could, some 25 ms here. The first token and the last are not delayed. `docs/reference/performance.md` gives the gap both ways, and
`smoothing_s = 0` turns it off.

The longest hold was first 50 ms. At 1,600 streams that is under two tokens, and the p99 gap was 50 ms; with 120 ms, and
fewer hedges, it was 40.

## The size of the reserve

At 1,600 streams, nine in ten of the gaps over 34 ms came when the reserve was empty. Arrivals were recorded for an eighth of the streams and replayed
through other rules, which leaves out the delays of the API lane and the client: those added 2 ms to the p99 at 400 streams and 5 ms at 1,600.

| Percent of the usual gap, with 1 to 4 tokens held | p99, p99.9 and mean hold at 400 streams, ms | At 1,600 |
|---|---|---|
| 112, 106, 100, 92: the first rule | 9.6, 16.4, 12 | 34.2, 53.6, 44 |
| 130, 115, 106, 100 | 9.0, 12.3, 17 | 30.5, 39.4, 61 |
| 118, 114, 108, 100: chosen | 8.9, 13.8, 17 | 29.4, 44.4, 61 |
| 118, 115, 112, 106 | 8.8, 12.2, 21 | 28.9, 40.7, 73 |

The second rule stretches a gap by more than the quarter that the unit test allows. The last holds tokens longer for little.

## Gaps that are longer than the hold

The reserve was counted in whole tokens. A real-size round takes 130 to 300 ms in slow motion, so no second token was ever held, and the rule always saw an empty reserve.
It then passed every gap of up to 112% of the usual one on unchanged. The reserve is now counted in time. Its aim rose by half a gap, which is what whole tokens had added.

These replay 60 streams of 500 tokens, whose rounds vary by 4%, and of which one in ten is longer by 12% on average. Each cell gives the p99 gap, the pause after a stall of 1.3 gaps, and the mean hold in ms.

| Usual gap | Whole tokens; stretched by 1/8 | Time; 1/8 | **Time; 1/12** | Time; 1/16 |
|---|---|---|---|---|
| 8 ms | 1.14; 1.05; 53 | 1.13; 1.05; 53 | 1.10; 1.05; 49 | 1.08; 1.05; 46 |
| 36 ms | 1.13; 1.15; 70 | 1.11; 1.11; 72 | 1.08; 1.08; 70 | 1.07; 1.07; 69 |
| 220 ms | 1.15; 1.81; 110 | 1.12; 1.84; 103 | 1.09; 1.85; 100 | 1.08; 1.86; 97 |

A smaller stretch leaves a new stream without a reserve for longer, which this replay hardly tests. So I stopped at a twelfth.
