# Giving llama.cpp its best settings

## The problem

A ratio to a peer means something only if the peer is well set up. The earlier design study's figures for
llama.cpp 9222 were 3,020 tokens/s on the `fernhollow` shape and 1,180 on `medium`, with 31 whole copies of 13
streams each, and 1,370 and 330 for one process. So the comparison runs one copy a core.

## Settings tried

One copy on one core of an AMD EPYC, Q8_0 weights, 13 streams at context 2,000, 16 or 24 decoding steps of
`llama-batched-bench`. These are single runs on a shared machine: the first row gave 93 and then 130 on
`fernhollow`. Figures are decoded tokens/s.

| Flash attention | Cache | Micro-batch | `fernhollow` | `medium` |
|---|---|---|---|---|
| on | f16 | 512 | 130 | 46 |
| on | f32 | 128 | 119 | 36 |
| on | q8_0 | 128 | does not run | **140** |
| off | f16 | 512 | 94 | 49 |
| off | f16 | 128 | 213 | 79 |
| off | f16 | 32 | 211 | 74 |
| off | bf16 | 128 | 231 | 70 |
| off | f32 | 128 | **245** | 95 |
| off | f32 | 16 | 252 | |
| off | q8_0 keys, f32 values | 128 | | 121 |

The first row is close to the study's figures for one core. Taking it for llama.cpp's best was wrong by two to
three times. Without flash attention the micro-batch matters, since it sets the size of the window layers'
caches: 768 cells at 512, for a window of 128.

With 50 streams in the copy, the two bold settings gave 252 and 164. The comparison keeps the job's 400 streams
for both systems.

## Choice

`bench/compare_llama_cpp.py` runs two of these for each shape, the bold one among them, on every core, and takes
the faster. Every doubt goes to llama.cpp: it is timed on decoding alone, and its copies' rates are added even if
some finish early and leave the others more memory bandwidth.
