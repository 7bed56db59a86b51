# What the fixes cost

Each [bug's entry](bugs/README.md) gives its own cost in availability and formats. This is the speed of all together, on the main job.

## 0.13.1

The method is that of 0.13.0 below, and the build is ed46b192 for the main job and 8abab2b4 for the keyed requests, some small fixes before the release. No request failed, and every checked answer matched.

| Load | Build | Tokens/s | p99 gap, ms | Median first token, ms | p99 first token, ms |
|---|---|---|---|---|---|
| The main job | 0.12.0 | 48,024 to 50,698 | 11.8 to 12.7 | 92 to 99 | 175 to 204 |
| | 0.13.1 | 48,210 to 50,437 | 12.9 to 14.3 | 93 to 105 | 182 to 283 |
| Short keyed requests | 0.12.0 | 44,679 to 49,162 | 17.4 to 19.5 | 68 to 76 | 141 to 157 |
| | 0.13.1 | 47,209 to 49,461 | 17.5 to 20.6 | 83 to 88 | 151 to 209 |

All overlap but the main job's p99 gap, which is a tenth longer, and a keyed request's median first token, which is 12 ms later. Schemas, keyed lists and long chains of follow-ups changed too, and were not timed.

## 0.13.0

`bench/demo.py build/moehub --seconds 6` ran three times with each build in turn, on an otherwise idle machine of 32 AMD EPYC cores. The short requests add `--seconds 4 --traffic keyed --prompt-tokens 50 --max-tokens 50`.
0.13.0 is b9d1c5f9 here, a few small fixes before the release. No request failed, and the 32 answers that each run checked matched the reference.

| Load | Build | Tokens/s | p99 gap, ms | Median first token, ms | p99 first token, ms |
|---|---|---|---|---|---|
| The main job | 0.12.0 | 41,785 to 44,061 | 12.5 to 13.9 | 96 to 107 | 202 to 287 |
| | 0.13.0 | 39,936 to 44,809 | 13.7 to 14.3 | 95 to 102 | 166 to 178 |
| Short keyed requests | 0.12.0 | 43,877 to 48,296 | 15.7 to 18.6 | 63 to 69 | 134 to 153 |
| | 0.13.0 | 43,593 to 47,684 | 18.6 to 20.0 | 77 to 86 | 159 to 181 |

The rates overlap, with the main job's median 3% lower, and its p99 gap 4% longer. A keyed request's first token is about 19 ms later, partly since its attempt is saved first. No fix was timed by itself. Lists, follow-ups, erasures and gateways were not timed.

## 0.8.0 and 0.9.0

`bench/demo.py build/moehub --seconds 15` ran three or four times with each build in turn, on an otherwise idle machine of 32 AMD EPYC cores. No request failed or was refused, and every answer that was checked matched the reference.

| Build | Tokens/s | p99 gap, ms | Median first token, ms |
|---|---|---|---|
| 0.7.0 | 41,543 to 42,802 | 13.4 to 13.7 | 101 to 104 |
| With the fixes, but for [the wiping of workers](bugs/erased-prompt-stays-in-worker-memory.md) | 40,933 to 42,695 | 13.6 to 13.9 | 107 to 108 |
| 0.7.0, on a noisier host | 35,074 to 43,155 | 13.4 to 17.5 | 105 to 123 |
| With the wiping too, on that host | 39,115 to 41,771 | 14.3 to 15.4 | 110 to 122 |
| 0.7.0, on a third host | 37,990 to 40,866 | 14.5 to 15.6 | 111 to 121 |
| With the later fixes too, but for logged cancels, on that host | 39,251 to 41,008 | 14.1 to 14.8 | 109 to 119 |
| 0.7.0, on a fourth host | 32,271 to 39,379 | 14.4 to 18.3 | 114 to 127 |
| With most of 0.9.0's fixes, on that host | 35,522 to 38,577 | 14.7 to 16.5 | 119 to 137 |

The rate fell by under 2% in the first pair, which is inside the spread of the runs. The first token is about 4 ms later, probably for the round trip that reserves cache room. The other pairs show no cost, but are too noisy for one of a few percent. In the third, the p99 of the first token was 221 to 289 ms, against 183 to 229, and in the fourth 223 to 258 against 207 to 238.

Not measured: keyed requests, the second sync of cancels and erasures, calls to large experts, a lone coordinator's second sync, imported models' attention, and wiping with large models.

## 0.10.0

The same script against 0.9.0, in turn, on two otherwise idle machines of 32 AMD EPYC cores with AVX2 (family 25). Every run compared 32 answers with the reference and had no violation, failure or refusal.

| Runs of each | Build | Tokens/s | Median | p99 gap, ms | Median first token, ms | Its p99 | Longest pause, ms |
|---|---|---|---|---|---|---|---|
| 4 of 15 s, before schemas | 0.9.0 | 38,651 to 42,849 | 39,357 | 13.6 to 14.8 | 104 to 120 | 197 to 223 | 48 |
| | 0.10.0 | 36,743 to 39,800 | 38,029 | 14.4 to 15.4 | 118 to 124 | 200 to 262 | 48 |
| 6 of 10 s | 0.9.0 | 35,910 to 40,051 | 36,934 | 14.5 to 15.9 | 107 to 121 | 169 to 295 | 37 |
| | 0.10.0 | 34,568 to 43,985 | 37,066 | 13.1 to 16.3 | 108 to 132 | 193 to 360 | 69 |

The first set suggested a loss of 3%, so the second was run; it shows none. The rate and the gap are within the noise. Two smaller costs are probably real:

- The first token's p99 was later in 8 of the 10 pairs. A prompt of over 128 tokens now takes a round trip more, [to hold its prefix](cached-tokens.md).
- On one thread, `kernel_bench` took 96.8 to 100.0 us for a prompt's token against 94.3 to 97.3, and more in all six pairs. The cause was not looked for; gains and scales are now 32 bits wide in every arithmetic.

Not measured: limited keys, whose messages now take three paths; keyed requests; and `DELETE`, which now asks every group.
