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

## Granite beside llama.cpp, before the last tuning of 0.14.0

### Speed

Granite against the llama.cpp inside conda-forge's Ollama 0.24, with Q8_0 and its AVX-512 kernels. Each had three threads of a busy AMD EPYC (Zen 5), the same client and no guesses, in two turns.

    bench/compare_granite.py --threads 3 --turns 2 --words 100 --tokens 32

| | moehub | llama.cpp |
|---|---|---|
| One stream's tokens/s | 77 to 100 | 18 to 20 |
| Its first token | 0.17 to 0.18 s | 1.3 to 1.5 s |
| Tokens/s of 32 streams, with their short prompts | 305 to 352 | 32 to 33 |

**That llama.cpp's lone stream gained nothing from threads on this virtual machine, so another build may do much better.** On one thread it made 21 to 23 tokens/s, and moehub 43 in another run.

With a worker and a coordinator killed, 36 of 36 answers equalled `moehub reference`'s: four in each layout on each instruction set.
