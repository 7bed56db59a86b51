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
