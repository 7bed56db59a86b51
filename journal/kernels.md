# The vector kernels

## The problem

The target was under 80 us of one core for a `fernhollow` decode token at context 2,000, in batches of 4 to 10 streams
with cold caches, and under 45 us for a prompt token in pieces of 32. **Both are missed**; [One core](#one-core) has the
figures. The guess behind the targets was that norms, softmax and the like would dominate. Memory does. Four experts in
each of 48 layers are 1.2 MB, and few rows of a small batch share one. With cache rows and dense weights a token in a
batch of 8 reads 1.8 MB. One core reads about 30 GB/s in order, so 60 us is the floor before any arithmetic, and these
reads are scattered pieces of 5 or 6 KB.

Fifteen cores together read 131 GB/s, under 9 GB/s each. So on one machine the whole cluster is bound by memory, and the
way to more tokens is larger batches, not faster arithmetic.

## One body, three instruction sets

Each kernel is written once, over a dozen vector operations that each instruction set defines. Three hand-written sets
would be three times the code to keep bit-identical, and Debian's Highway lacks the int8 dot product. Weights and caches
have one layout, so a test can switch instruction sets on loaded weights. Outputs and positions lie across the lanes:
with rows of 64 values, a sum across lanes would cost more than the dot product before it.

## What was tried

The machine was busy with other work, and separate runs differed by 20%, which hid every effect. So variants were
switched batch by batch within one process. Each line compares with its own control, in us a token, on `fernhollow`
with 300 streams taking turns. Only the first line has a commit for its loser; the others were temporary switches.

| Variant | Decode, 8 rows | Prompt, 32 rows | Kept |
|---|---|---|---|
| Experts in stages (6e4660e), then one after another (26d9d00) | 146, then 137 | 84, then 77 | yes |
| Weights fetched 4 KB ahead, then 2 KB | 137, then 148 | 77, then 89 | no |
| Weights fetched 4 KB ahead, then 8 KB | 137, then 137 | 77, then 77 | yes |
| Cache rows fetched 4 KB ahead, then 8 KB | 137, then 135 | 77, then 78 | yes |
| The first row's window fetched during the projections | 152, then 145 (4 rows) | 63, then 62 | yes |
| Experts fetched two or three ahead instead of one | 152, then 159 (4 rows) | 63, then 64 | no |
| Weights fetched to the second-level cache only | 152, then 165 (4 rows) | 63, then 71 | no |
| Cache rows fetched as non-temporal | 137, then 137 | 77, then 76 | no |
| Attention caches in huge pages | 137, then 132 | 77, then 77 | no |

Running experts in stages (all first matrices, all SwiGLUs, all second matrices) was expected to win, because
independent rows overlap well. It lost because memory sits idle between the stages. It remains for the thread pool,
where it needs only two rounds.

Huge pages for caches gain 4%, but a stream's lease covers its longest possible answer, and a huge page commits what
the stream may never touch. Weights do use them.

On AVX2 a block of 4 rows by 16 outputs (851f975) crossed each panel four times with a stride. A block of 2 rows by 32
outputs, with the whole panel's width fetched ahead (4100200), does 4% to 10% fewer operations. Its timings were too noisy
to rank the two.

## A third off `fernhollow`: missed

Once the engine filled the cores, arithmetic was about 70% of a cluster's processor time, and the aim was a third less of it.
**The result is about an eighth on AVX-512 and a fifth on AVX2.**

What one decoding row at context 2,000 cannot avoid, on a core of 3.6 GHz:

| | Amount | Least time |
|---|---|---|
| Multiply-adds | 2.36 M in matrices and 1.11 M with keys (8 bits), 1.11 M with values (16 bits) | 12 us on AVX-512, 40 us on AVX2 |
| Cache rows | 0.57 MB | 15 to 29 us, at the 20 to 37 GB/s that one thread read from memory |
| Weights, in a batch of 16 | 1.06 MB | 29 to 53 us from memory, 11 us from the third-level cache |

That row takes about 90 us on a busy machine, and with cold caches half of it is attention, which waits for memory. The guess was that
instructions were the limit, since two threads share a core. But a third fewer instructions in attention's loops changed its time by 0 to 3%.

Variants were libraries in one program, which took turns every 20 to 50 ms on 8 layers and compared their outputs. Other work kept the machine
busy, and identical code agreed within 2%. Figures are times over that of 920fcc8; each kept line includes the kept ones above it.

| Change | Decoding, 16 rows | Prompt, 128 rows | Kept |
|---|---|---|---|
| Small experts four visits at a time, with no branch on an expert's rows; quantizing by packing; attention's weights in 16 bits (4e1e5ad) | 0.89 | 0.93 | yes |
| Weights made beside the values; one pass to choose four experts; norms with a constant width (81c9469) | 0.84 to 0.88 | 0.86 | yes |
| The same on AVX2, where GCC made all the products of an unrolled loop first and spilled them | 1.00 | 1.09 | |
| AVX2: sums kept in order in attention, and a lone row's inputs split into four-bit halves (e0888dc) | 0.77 | 0.85 | yes |
| AVX2: sums kept in order in matrix products too (b89ed70) | | 1.07 in the wide arithmetic | no |
| Queries quantized in a pass of their own, and an expert's second product beside the next visits' quantizing (b89ed70) | 0.84 to 0.89 | 0.88 to 0.89 | no |
| Values in fours of slots, which halves the loads of weights (77eac79) | 0.88 to 0.92; `medium` 1.04 | 0.84 | no |
| Two visits to one expert share its loads; then without | 0.86; 0.91 | 0.85; 0.98 | yes |
| Experts fetched in bursts of 16 lines instead of 8 | 0.87, against 0.86 | | no |
| Experts fetched to the second-level cache only; not at all | 0.91; 0.95, against 0.89 | 0.89; 1.02, against 0.86 | no |
| Cache rows fetched 2 KB ahead; 8 KB | 0.98; 0.87 to 0.95, against 0.89 to 0.92 | | no |
| Windows fetched during the dense products, six rows at a time (245828c) | 0.92, against 0.88 | | no |
| Each tile's keys and values side by side | 0.97, against 0.92 | | no |
| A new cache row written only when attention has fetched its lines | 0.86, against 0.86 | | no |
| A prompt's cache lines fetched once for four rows | | 0.84, against 0.87 | yes |

All the kept changes together, on the same processor. Ranges are of three runs with 600 streams; the rest are single runs.

| Time a row, over that of 920fcc8 | AVX-512 | AVX2 |
|---|---|---|
| `fernhollow`, decoding 8 rows | 0.89 to 0.96 | 0.77 to 0.82 |
| 16 rows | 0.86 to 0.93 | 0.78 to 0.79 |
| 48 rows | 0.81 to 0.89 | 0.79 to 0.81 |
| Prompt, 128 rows | 0.79 to 0.88 | 0.85 to 0.87 |
| Decoding at contexts around 28,000; prompts up to 14,000 | 0.95; 0.88 | 0.69; 0.74 |
| `medium`: 16 rows; 48 rows; prompt | 1.01; 0.95; 0.90 | 0.90; 0.93; 0.91 |
| Granite's shape with synthetic weights: 16 rows; prompt | 1.00; 0.99 | 0.92; 0.99 |

With every visit sent to one of two experts, which gives wrong answers, decoding took 0.69. So even free weights would only just reach the aim.
What is left is larger batches: 48 rows read 0.68 of the bytes a row that 8 do.

`vpmaddubsw(|x|, sign(w, x))` was not used on AVX2, because weights and inputs may both be -128. The four-bit halves are exact for all of them.

## One core

    build/kernel_bench --presets fernhollow --reference
    build/kernel_bench --presets medium --streams 128
    build/kernel_bench --presets full --streams 128 --context 256

The benchmark first measures two limits of the core: exact int8 multiply-adds in registers, and reading 1 GiB in order.
Then streams take turns, each with a cache of its own, so caches are cold. A decode batch has one row from each of
several streams, at context 2,000 unless `--context` says otherwise. A prompt batch is one piece of one stream, from
anywhere in the first half of that context. The shares of the limits count only what cannot be avoided: the
multiply-adds of matrices and attention, and each weight and cache row that a batch needs, read once. `full` is one
window layer.

The figures below are from one run with `--seconds 0.4` on a virtual AMD EPYC (family 26) with 32 cores. **Other work kept
all its cores busy**, and repeated runs differ by 20% or more.

The limits were 388 to 454 G multiply-adds/s on AVX-512, 89 to 101 on AVX2 (whose exact sums need 16-bit operands), and 13 to
32 GB/s. Each cell is microseconds a token on AVX-512, then on AVX2.

| Batch | `fernhollow` | `medium` | One layer of `full` |
|---|---|---|---|
| Decode, 1 row | 185; 318 | 2,008; 1,420 | 5,122; 4,708 |
| Decode, 8 rows | 109; 220 | 1,376; 1,257 | 2,811; 3,285 |
| Decode, 32 rows | 75; 217 | 927; 921 | 1,907; 2,526 |
| Decode, 128 rows | 60; 149 | 487; 868 | 891; 1,805 |
| Prompt, 32 rows | 60; 155 | 701; 856 | 1,632; 2,636 |
| Prompt, 128 rows | 40; 97 | 289; 647 | 1,475; 1,918 |
| Head and sampling, each of 8 tokens | 2.5; 9.0 | 4.9; 18 | 38; 160 |
| Importing a mirrored position | 2.1; 3.6 | 8.7; 7.6 | 0.7; 0.4 |

Memory is the nearer limit. On AVX-512, decoding `fernhollow` reaches 50% to 59% of the memory limit and 6% to 17% of the
multiply-add limit. Rows in a small batch rarely share an expert, so the cost of a token falls with the size of the batch:

| A `fernhollow` row at context 2,000, in a batch of | 8 | 16 | 32 | 48 |
|---|---|---|---|---|
| Weights read, if experts are chosen evenly (MB) | 1.25 | 1.06 | 0.82 | 0.67 |
| Cache rows read (MB) | 0.57 | 0.57 | 0.57 | 0.57 |

## Not done

- For large batches of `medium` and `full`, the shares of the two limits add up to about one: while further rows reuse
  a panel, nothing new is fetched. Fetching the next expert during that time could gain perhaps a fifth on one core, and
  nothing when all cores share the memory.
- There is no AVX-VNNI or NEON version. Those processors use the AVX2 and the portable kernels.

## Figures of single kernels

### Speed

Both programs first measure the machine's limits: reading memory in order, and multiplying in registers. A percentage is the share of the nearer one.
Unless stated, figures are from one run. The hosts are shared, so runs differ by 20% and a busy neighbour can halve a cell. The Xeon is an Emerald Rapids whose other cores were busy. Zen 5 is an AMD EPYC with AVX-512, and Zen 3 one with only AVX2.

`build/kernel_shapes` times products. These are G multiply-adds a second on one thread, for 5,120 outputs and 2,560 inputs, with weights from memory. The AMD figures are medians of three runs. The Xeon's and Zen 3's are from before [the present passes](unpacking-in-registers.md).

| | Arithmetic | 1 row | 12 | 19 | 256 |
|---|---|---|---|---|---|
| Xeon, `amx` | Narrow | | 71 (63%) | 97 (54%) | 172 (19%) |
| | Wide | | 67 (59%) | 100 (56%) | 156 (17%) |
| | [Version 4](../docs/reference/arithmetic-4.md), 8 bits | | 88 (78%) | 123 (69%) | 254 (28%) |
| | Version 4, 4 bits | | 125 (59%) | 153 (46%) | 210 (23%) |
| Xeon, `avx512` | Narrow | 8 (71%) | 79 (59%) | 111 (53%) | 132 (59%) |
| | Wide | 9 (80%) | 81 (61%) | 101 (48%) | 123 (55%) |
| | Version 4, 8 bits | 10 (90%) | 93 (70%) | 128 (61%) | 155 (69%) |
| | Version 4, 4 bits | 15 (73%) | 116 (52%) | 109 (49%) | 121 (54%) |
| Zen 5, `avx512` | Version 4, 8 bits | 15 (78%) | 157 (69%) | 242 (67%) | 311 (83%) |
| | Version 4, 4 bits | 26 (72%) | 228 (60%) | 252 (67%) | 251 (67%) |
| Zen 5, `avx2` | Version 4, 8 bits | 15 (84%) | 77 (61%) | 81 (64%) | 84 (66%) |
| | Version 4, 4 bits | 21 (66%) | 95 (56%) | 102 (60%) | 112 (66%) |
| Zen 3 | Narrow | 18 (100%) | 86 (63%) | 88 (64%) | 87 (64%) |
| | Wide | 16 (91%) | 66 (48%) | 67 (49%) | 64 (47%) |
| | Version 4, 8 bits | 18 (97%) | 82 (60%) | 85 (62%) | 86 (63%) |
| | Version 4, 4 bits | 33 (95%) | 106 (58%) | 111 (61%) | 122 (67%) |

On 30 threads of the Xeon, `amx` is 1.2 to 1.7 times as fast as `avx512` with 4-bit experts of 14 to 27 rows. With 8 bits both wait for memory up to about 20 rows.
The [journal](even-fetching.md) has those runs, in which the kernels took turns.

With AVX2 an int8 product's speed depends on its inputs: blocks with a few large values and many small ones are fastest. In version 4, trained weights are about a tenth faster than synthetic ones.
With AVX-512 and VBMI, MXFP4 weights are about a sixth faster than other 4-bit ones from 18 rows on.
4-bit experts gain most where memory is the limit: with few rows, or many cores. A block of MXFP4 that is over three octaves below its row's largest takes a slower exact path;
one synthetic block in 4,096 does.

`bench/compare_openvino.py` times the same product in OpenVINO 2026.5.1, in turn with version 4's. These are medians of three, on one thread of Zen 5, with the kernels of 0.13.1:

| OpenVINO with | 12 rows: OpenVINO; moehub | 19 rows |
|---|---|---|
| int8 weights, and inputs with a fixed scale | 135; 178 | 201; 353 |
| int8 weights | 93; 220 | 142; 306 |
| 4-bit weights in groups of 32 | 117; 265 | 148; 250 |
| The first, with `ONEDNN_MAX_CPU_ISA=AVX2` and `MOEHUB_ISA=avx2` | 35; 105 | 29; 100 |

`build/kernel_attention` times attention on scattered pages. These are nanoseconds for one query head and one position, with eight heads of 64 to a KV head, on one thread. The AMD figures are medians of three runs, with the kernels of 0.13.1:

| | Arithmetic | Decoding at 2,000 | At 128,000 | A prompt at 2,000 | At 128,000 |
|---|---|---|---|---|---|
| Xeon, `amx` | Narrow | 2.47 (54%) | 2.78 (48%) | 1.35 (16%) | 1.95 (11%) |
| | Wide | 3.23 (41%) | 4.03 (33%) | 2.24 (9%) | 2.75 (8%) |
| | Version 4 | 3.49 (38%) | 3.40 (39%) | 1.75 (12%) | 1.66 (13%) |
| | With 12-bit keys | 5.16 (39%) | 4.79 (42%) | 2.09 (14%) | 2.14 (13%) |
| Zen 5 | Narrow | 0.91 (55%) | 1.02 (47%) | 0.64 (69%) | 0.67 (69%) |
| | Wide | 1.07 (43%) | 1.15 (40%) | 0.83 (53%) | 0.92 (48%) |
| | Version 4 | 1.58 (35%) | 1.29 (43%) | 0.85 (54%) | 0.92 (50%) |
| | With 12-bit keys | 1.84 (44%) | 1.64 (50%) | 1.30 (46%) | 0.99 (60%) |
| Zen 3 | Narrow | 2.41 (46%) | 3.13 (44%) | 2.03 (55%) | 2.10 (53%) |
| | Wide | 2.91 (39%) | 3.82 (29%) | 2.64 (42%) | 3.09 (36%) |
| | Version 4 | 3.48 (33%) | 3.13 (36%) | 2.60 (42%) | 2.57 (43%) |
| | With 12-bit keys | 4.27 (45%) | 3.89 (46%) | 2.82 (45%) | 2.86 (44%) |

#### Against 0.9.0

These are speeds over those of 0.9.0's kernels, at the shapes of `full`, on one thread unless a row says otherwise. Both took turns in one program, in three runs
(the method for [products](longer-sums.md#method) and for [attention](dropped-fetches.md#method)).

| | Zen 3 | Zen 5, `avx2` | Zen 5, `avx512` |
|---|---|---|---|
| A layer's experts, 500 unevenly routed rows: 4 bits, against narrow | 1.98 to 2.03 (54%) | 1.92 to 1.99 | 0.97 to 1.01 (57%) |
| Version 4 with 8 bits, against narrow | 1.53 to 1.55 (56%) | 1.62 to 1.65 | 1.18 to 1.22 (69%) |
| Narrow | 1.60 to 1.63 (59%) | 1.74 to 1.79 | 1.00 to 1.01 (57%) |
| Wide | 1.27 to 1.28 (45%) | 1.32 to 1.34 | 1.00 to 1.01 (52%) |
| A product like the head's, of 27 or 400 rows: version 4, against narrow | 1.49 to 1.65 (59%) | 1.00 to 1.72 | 1.17 to 1.25 (79%) |
| Narrow attention, decoding at 2,000 | 1.08 to 1.26 | 1.14 to 1.17 | 1.32 to 1.33 |
| At 32,000 and 128,000 | 1.14 to 1.39 | 1.17 to 1.27 | 1.39 to 1.67 |
| A prompt at 2,000 and 32,000 | 1.09 to 1.12 | 1.13 to 1.15 | 1.03 to 1.12 |
| At 128,000 | 1.26 to 1.81 | 1.25 to 1.35 | 1.29 to 1.53 |
| Both at 2,000 and 32,000, on 15 threads of Zen 3 or 8 of Zen 5 | 1.07 to 1.79 | | 0.99 to 1.54 |
| Wide attention, decoding at 2,000 to 128,000 | 1.04 to 1.29 | 1.06 to 1.14 | 1.18 to 1.37 |
| A prompt at 2,000 and 32,000 | 1.11 to 1.14 | 1.04 to 1.09 | 0.98 to 1.04 |
| At 128,000 | 1.17 to 1.32 | 1.11 to 1.24 | 1.19 to 1.24 |

With fewer heads to a KV head, decoding waits for memory. It can then be slower, since a core reads pages more slowly than 0.9.0's unbroken caches:

| | Zen 3 | Zen 5, `avx2` | Zen 5, `avx512` |
|---|---|---|---|
| `fernhollow`'s four heads of 16, decoding over a window of 128 | 1.05 to 1.13 | 1.19 to 1.27 | 1.00 to 1.06 |
| At 2,000 | 0.87 to 0.99 | 1.04 to 1.11 | 0.93 to 0.97 |
| The same on 15 or 8 threads | 0.95 to 1.01 | | 0.89 to 0.91 |
| At 32,000, on one thread or those | 0.78 to 0.96 | 0.99 to 1.07 | 0.82 to 0.90 |
| Its prompts, at 128 to 32,000 | 1.04 to 1.11 | 1.07 to 1.20 | 0.95 to 1.11 |
| `medium`'s four heads of 64, decoding at 2,000 and 32,000 | 1.00 to 1.09 | 1.07 to 1.14 | 0.83 to 0.98 |
| Two wide heads of 64 | 0.95 to 1.11 | 0.99 to 1.14 | 0.79 to 0.96 |

## The files in 0.14.0

### The code

In `src/kernels`, `plain.h` and `whole_row.h` have each step as plain loops, against which the others are tested. Those are written once, in `vector/*.inc`, over a few operations that each instruction set defines.
Version 4's kernels use floating point only where it is exact, as in dividing by a step and rescaling a sum.

| Part | Files in `vector/` |
|---|---|
| An instruction set | `avx2.cc`, for example, and an entry in `isa.cc` |
| Products: staging rows, fetching, rescaling | `panels.inc`, `whole_row_products.inc`, `block_products.inc`; `multiply.inc` for rows that are not staged |
| Adding up bytes times bytes | `quad_multiplier.inc`, with `look_up_multiplier.inc` for MXFP4; `tile_multiplier.inc`; for AVX2 `pair_multiplier.inc`, with `byte_pairs.inc` and, for 4 bits, `pair_codes.inc` |
| Short rows with weights of their own: small experts, and queries | `quad_inputs.inc`, `pair_inputs.inc` |
| Narrow and wide attention | `short_attention.inc` and `tile_fetcher.inc` up to 768 positions; beyond, `long_attention.inc` and `plane_fetcher.inc`. Both use `head_products.inc` and `panel_softmax.inc` |
| Attention in version 4, or with tiles | `attention_sheets.inc`, with `vector_dots.inc` or `tile_dots.inc`, and `whole_row_softmax.inc` or `block_softmax.inc` |
| [Latent attention](latent-attention.md#kernels) and its ranks | `latent_attention.inc`, `latent_ranks.inc` |
| Tiles | `amx_tiles.h`, and its twin `plain_tiles.h` |

With AVX-512 but no AMX, `build/kernels_test` still runs the AMX instructions, which a signal handler carries out.
