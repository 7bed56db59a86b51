# The tuned round, measured

[The last comparison](the-new-round-measured.md) with 0.13.1 (4f246f8c) missed every floor. These runs repeat it after the work on the kernels and on [the round](following-the-trace.md).
**The large shapes gained, but `wire` and `scale` still miss their floors, and the small model is slower than in 0.13.1.**

| New over old, ratios of medians | Pairs | Tokens/s | p99 gap | Median first token |
|---|---|---|---|---|
| `wire` | 6 | 1.32 (floor 1.4, missed) | 0.74 (floor 0.72, missed) | 1.24 (at most 1.5) |
| `scale` | 6 | 1.12 (floor 1.25, missed) | 0.86 (floor 0.8, missed) | 0.88 (at most 1.5) |
| `slice` | 3 | 1.22 (floor 1.2, but two pairs gave 1.14) | 0.88 | 0.77 |
| The Fernhollow run, default layout | 6 | 0.94 (floor 1, missed) | 0.97 (floor 1) | 1.09 |
| The same in `per-layer` | 3 | 0.96 (floor 1, missed) | 1.12 (floor 1, missed) | 1.09 |

Both machines were virtual, with 32 AMD EPYC cores of family 25, and **had only AVX2**. Nothing here says what AVX-512 or AMX gain.
The runs of a pair had the same fresh seed and the newer client, and the old program always went first. One answer of each run was checked, but none of `slice`.
None was wrong, and no request was refused or failed. Every run is below. Times are in ms.

## The Fernhollow run

The new program was ff8d5260. Under 0.05% of the time was stolen.

    build/moehub up --dir DIR --rtt-ms 0.3 &     # also with --layout per-layer, or --set speculation=off
    build/moehub bench --dir DIR --warmup 2 --seconds 6 --check 1 --seed SEED

Each cell gives old, then new, then new with `speculation=off`. The last two took turns at going first.

| Layout | Seed | Tokens/s | Median gap | p99 gap | Median first token | p99 first token |
|---|---|---|---|---|---|---|
| Default | 917301 | 44,391; 45,022; 44,931 | 8.9; 8.8; 8.8 | 16.0; 13.4; 13.6 | 127; 110; 105 | 342; 270; 208 |
| | 917302 | 48,032; 47,218; 44,974 | 8.3; 8.4; 8.8 | 13.6; 13.1; 15.0 | 100; 102; 111 | 227; 221; 346 |
| | 917303 | 49,014; 43,808; 44,971 | 8.2; 9.1; 8.8 | 11.8; 14.0; 13.3 | 97; 108; 102 | 237; 279; 206 |
| | 917304 | 46,677; 41,564; 44,622 | 8.5; 9.5; 8.9 | 14.3; 14.9; 14.9 | 103; 124; 119 | 236; 295; 295 |
| | 917305 | 50,620; 44,090; 41,687 | 7.8; 9.0; 9.5 | 14.5; 13.9; 14.0 | 94; 114; 121 | 217; 222; 285 |
| | 917306 | 44,587; 44,869; 41,387 | 8.9; 8.8; 9.6 | 13.8; 13.0; 15.0 | 106; 111; 115 | 191; 229; 299 |
| `per-layer` | 917301 | 17,842; 17,197 | 21.6; 22.5 | 29.8; 33.5 | 270; 293 | 445; 373 |
| | 917303 | 18,112; 17,731 | 21.6; 22.1 | 30.0; 30.1 | 270; 291 | 456; 458 |
| | 917305 | 17,743; 17,123 | 21.8; 22.7 | 30.0; 33.8 | 285; 299 | 438; 690 |

- The default layout's ranges overlap, but the last comparison's two pairs lost rate too. In `per-layer` every new run was slower than every old one. The cause was not traced.
- Guessing does not explain the loss: with it the median rate was 0.99 of that without. Its pairs run from 0.93 to 1.08, so they cannot show that it costs under 2%.

## Real size

The new program was 8a86a27a, on a second machine. At most 0.3% of the time was stolen. Large experts had 4 bits, and ran as `mixed` in one stage.
A wrapper ran one program at a time through this script's code:

    bench/real_size.py build/moehub OLD/moehub --shape wire --seconds 14 --seed SEED     # or scale
    bench/real_size.py build/moehub OLD/moehub --shape slice --seconds 10 --check 0 --seed SEED

Each cell gives old, then new.

| Shape | Seed | Tokens/s | Median gap | p99 gap | Median first token | p99 first token |
|---|---|---|---|---|---|---|
| `wire` | 563801 | 992; 1,356 | 395; 295 | 610; 307 | 1,212; 1,458 | 1,957; 1,518 |
| | 563802 | 1,021; 1,298 | 389; 305 | 432; 322 | 1,188; 1,524 | 1,946; 2,745 |
| | 563803 | 990; 1,298 | 393; 309 | 434; 324 | 1,925; 1,532 | 2,057; 1,597 |
| | 563804 | 992; 1,357 | 401; 297 | 434; 311 | 1,212; 1,475 | 2,024; 1,569 |
| | 563805 | 1,018; 1,300 | 395; 305 | 438; 320 | 1,204; 1,524 | 1,682; 1,566 |
| | 563806 | 1,021; 1,385 | 385; 287 | 436; 328 | 1,196; 1,425 | 1,596; 1,621 |
| `scale` | 563801 | 1,527; 1,616 | 261; 246 | 295; 277 | 795; 741 | 1,276; 1,093 |
| | 563802 | 1,474; 1,701 | 274; 236 | 303; 260 | 827; 733 | 1,079; 1,153 |
| | 563803 | 1,471; 1,676 | 272; 243 | 309; 270 | 831; 754 | 1,160; 1,068 |
| | 563804 | 1,528; 1,743 | 264; 234 | 299; 255 | 1,008; 729 | 1,407; 1,182 |
| | 563805 | 1,502; 1,700 | 270; 237 | 311; 253 | 823; 717 | 1,299; 1,196 |
| | 563806 | 1,614; 1,899 | 253; 217 | 281; 232 | 934; 655 | 1,734; 895 |
| `slice` | 563807 | 155; 176 | 346; 324 | 473; 418 | 2,179; 1,868 | 2,477; 2,162 |
| | 563808 | 160; 198 | 320; 299 | 506; 418 | 2,163; 1,671 | 2,184; 1,834 |
| | 563809 | 171; 195 | 346; 293 | 433; 383 | 1,794; 1,614 | 1,820; 1,714 |

- In each shape every new run beat every old one in rate and p99 gap.
- The old program was 11 to 16% slower on `wire` and `scale` than on the last comparison's machine, so only the ratios compare with that page.
- The roofline was measured for seed 563806 alone, which gave the best new rates. `wire` reached 54% of 2,556 tokens/s, and `scale` 36% of 5,301.

## Faults on `wire`

    bench/real_size.py build/moehub OLD/moehub --shape wire --seconds 10 --fault kill     # or freeze

The pause, counted in rounds, was not to grow. A round is taken as the run's median gap. At most 0.9% of the time was stolen.

| Fault | Seed | Tokens/s | Median gap | p99 gap | Longest gap | In rounds |
|---|---|---|---|---|---|---|
| Kill | 563807 | 949; 1,222 | 416; 322 | 459; 348 | 845; 579 | 2.03; 1.80 |
| | 563810 | 1,026; 1,261 | 391; 313 | 440; 346 | 721; 663 | 1.84; 2.12 |
| Freeze | 563808 | 987; 1,187 | 414; 328 | 457; 358 | 748; 701 | 1.81; 2.14 |
| | 563810 | 1,023; 1,300 | 391; 313 | 442; 334 | 712; 558 | 1.82; 1.78 |

Every new pause was shorter in time. In rounds, two were shorter and two were about 0.3 longer, which four pairs cannot tell from chance.

## Emulating 16 servers

**This is emulation**, of servers whose experts' kernels sustain 15 T multiply-adds/s. The floor was a p99 gap of 40 ms.

    bench/real_size.py build/moehub --warmup 5 --seconds 14 --emulate full     # or gpt-oss-120b

| Proportions | Seed | Stretch | Measured: tokens/s; p99 gap | Of the roofline | Emulated: median gap | p99 gap | Median first token |
|---|---|---|---|---|---|---|---|
| `full` | 563802 | 7.69 | 1,214; 346 | 52% | 41.8 | **45.0** | 708 |
| `full` | 563809 | 8.36 | 1,354; 309 | 61% | 35.0 | **37.0** | 553 |
| gpt-oss-120b | 563803 | 7.60 | 1,243; 352 | 41% | 42.3 | **46.4** | 712 |

The run of 37.0 ms does not show that the floor is met. Its timing of the kernels came out 8% lower than the other's, although the run itself was 12% quicker, and both lower the figure.
With the other run's stretch, its gap would read 40.2 ms. One short timing of the kernels is too noisy a divisor. A second run of gpt-oss-120b was planned, but time ran out.
