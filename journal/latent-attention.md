# Latent attention and selection

## The problem

The models that need a cluster, GLM-5 and DeepSeek-V3, were refused. They keep one latent of 512 for each position instead of keys and values, and
the newer ones select 2,048 positions with an index. A design study had fixed the integer arithmetic in NumPy, and
[docs/reference/latent-attention.md](../docs/reference/latent-attention.md) keeps its bits. What was open was how it fits a worker, whose caches, exports and planner all
assumed one size of row for every layer.

## Cache rows

Options, which were reasoned and not timed against each other:

| Option | For | Against |
|---|---|---|
| Cut a row into five ordinary heads of 64, and the index key into a sixth | No change to pages | A head lies in tiles of 16 positions, so one selected row would touch about 60 lines instead of 11 |
| Give every layer the larger row | One size | GLM-5.2 has an index in 21 of 78 layers, so 60 KB a token instead of 53 |
| **Each layer has its own `RowShape`; a latent row lies in one piece** | No waste, and a gather reads whole lines | Exports need byte offsets, and pages have two sizes |

The index keys have their own plane, in tiles, and their own parity, so ranking reads 130 bytes a position and checks exactly those. A block on disk has the rows as they
cross a wire, not as they lie in memory. So tuned kernels may change the layout in memory without making kept blocks unreadable.

## The hook in a batch

The study had separate matrices for the index's key and its queries. They have the same inputs as `latents` and `queries`, and every row has its own scale, so
appending them changes no bit. `latents` then takes the place of `qkv`, and a batch differs in only two steps: writing a row, and attending.
Each head's `fold` and `unfold` is a slice of whole panels of one matrix, so the existing product kernels and their parity serve them.

A selection stays in the batch. Sending it on would add up to 8 KB to a hidden state of 12 KB, so spans begin only at index layers instead.
That broke `moehub up` in `spans` at first: its stand-in for `max_expert_share` assumed even spans, and a model with indexes in layers 0 and 1 of 4 did not fit.
`moehub logits` had made a new batch for each layer, and now keeps its batches from one index layer to the next.

## The loops

At first one function made the scores, the ranks and the weighted sums from 16-bit copies of a chunk, and the compiler vectorised it. It was never timed against a roofline, nor against what replaced it.
These options for the vector kernels were reasoned, and only the chosen ones built:

| Step | Option | |
|---|---|---|
| Scores | The product kernels, with the queries as a matrix | A panel has 64 outputs, and the preset 16 heads |
| | Positions across the lanes, as in ordinary attention | A selection's rows would have to be transposed |
| | **Heads across the lanes** | Rows are read where they lie, and the softmax needs no sum across lanes. 20 heads pay for 32 in AVX-512 |
| Weighted sums | A transposed copy | It writes 256 KB a chunk |
| | **Interleave two rows in registers** | Six operations beside 20 to 24 products. Latents lie in the cache plus 128, so widening is a mask or a shift |
| Ranks | Heads across the lanes | Eight heads fill half, and each position needs a sum across lanes |
| | **Positions across the lanes** | All are read in order, so index keys lie in tiles |
| Selecting | **A sample, a filter, and a quickselect without branches** | A sample that misleads costs only a second filter |

The first build reached about half of the roofline with no index, and a third with one. Then came these changes, on a host whose load moved any figure by a third:

| Change | Result |
|---|---|
| Unroll a line at a time, since GCC moved every sum to another register in each turn; no branches in selecting | Within the noise of separate runs: 35 to 37% before and 35 to 40% after, with selection at 2,000 |
| Fetch the next chunk into the first-level cache, not the second | 0.86 to 0.97 of the time in AVX-512, and 0.95 to 1.00 in AVX2, in turns |
| AVX2's ranks keep a query in one register, and fetch a quarter as often | 0.89 to 0.94 at 32,000, in turns |
| Ranks fetch nothing; one stream or two instead of four; each line twice | 1.50; 1.05, 1.04; 1.01 to 1.02. Not kept |

Decoding with selection at 32,000 is the weakest case, at 29 to 44%. The roofline lets reading hide behind arithmetic, but ranking waits for memory and attention for the multiplier, one after the other.

A planted fault, checking before the last read, was missed for ranks at first: a flipped key seldom changes which positions are selected. The test now compares the ranks.
Another planted fault found a real one. The rows that pad a chunk repeat its last, and counted for the best score. A bit that flipped between two of those reads could leave a total of 0, and a division by it if the report of the flip returned.

## Accuracy

Against float32 `transformers`. The study's figures are from its NumPy prototype.

| Checkpoint | Mean KL | Same top token | The study's |
|---|---|---|---|
| Random `glm4_moe_lite` | 0.0099 | 96.2% | 0.009, 93.8% |
| Random `glm_moe_dsa` | 0.0152 | 94.2% | 0.014, 93.9% |
| Random `deepseek_v3` | 0.0115 | 94.8% | 0.011, 93.8% |
| Random `deepseek_v32` | 0.0228 | 92.6% | 0.025, 91.8% |
| Granite, by the study's rewriting, on 4,396 tokens | 0.0035 | 97.2% | 0.0055, 96.4%, on other texts |
| Granite, by `tests/trained/granite_as_latent.py`, on 3,196 tokens | 0.0039 | 96.8% | |

The texts were Python's manual, a journal entry, Python and C++. No chat was among them, and [chats have four times the KL](../docs/operating/trained-models.md#accuracy) in Granite's own form.
The random checkpoints have two traps more than the study's: norm inputs so small that the epsilon matters, and index keys with a large mean.
The rewritten Granite also named the planets on four workers while one and a coordinator were killed, with the reference's tokens.

The existing `Balancer` was not used. It has one maker and one user for each channel, and `q_b_proj` takes part in three such links.

## Not checked

- No trained weights of these families could be had, and no trained index. Their tensors' names come from `transformers` 5.27.1.
- Copies of the published configs of GLM-5 to 5.3, DeepSeek-V3, R1 and V3.2 pass `plan`. Their tokenizers could not be had, and neither could Kimi K2's, also at a second try.
- A plan that does not fit takes 12 s of CPU to say so for GLM-5.2, all of it in placing 78 layers' shards.

## DeepSeek's tokenizer

It is refused for its `pre_tokenizer`, so DeepSeek's checkpoints can be planned but not yet served. In a third party's copy of V4's tokenizer, the role tokens are not marked special.
Whoever accepts that tokenizer must make them control tokens, or a user's text could forge a turn.

## The kernels in 0.14.0

### Kernels

AVX-512 and AVX2 have kernels for Select and for the scores and weighted sums, and `amx` uses those of AVX-512. Threads share a row in chunks of 256 positions.
Up to eight neighbouring rows of a stream read each chunk from memory once, but each row reads its own selection.

`build/kernel_latent` times them. These are microseconds for a row and a layer, and the share of the roofline, which is the longer of the arithmetic and the reading at the measured limits.
They are medians from single runs on one thread of a shared Zen 5, with rows from memory. The preset has 16 heads, and 8 index heads that select 512.

| | Rows | At 2,000 | At 32,000 |
|---|---|---|---|
| `avx512`, with no index | Decoding | 216 (61%) | 4,170 (50%) |
| | A prompt | 201 (65%) | 3,407 (61%) |
| Selecting | Decoding | 90 (50%); 123 (31%) | 299 (44%); 471 (29%) |
| | A prompt | 75 (52%) | 217 (52%) |
| GLM-5's 64 heads, and 32 that select 2,048 | Decoding | 704 (76%) | 1,605 (54%) |
| | A prompt | 835 (64%) | 1,478 (59%) |
| `avx2`, with no index | Decoding | 852 (36%); 766 (46%) | 11,361 (43%) |
| | A prompt | 633 (48%) | 12,266 (40%) |
| Selecting | Decoding | 219 (42%) | 954 (34%) |
| | A prompt | 204 (45%) | 754 (43%) |

A cell with two figures has two runs. While other programs keep every core busy, the shares fall by up to a half. Through all of the preset's layers, a token at 32,000 took 1.06 times as long as one at 2,000 for a lone stream,
1.28 times for eight streams, and 1.20 times in a prompt.

On 15 workers of two cores, with 4-bit experts and 400 streams, the preset made 1,921 tokens/s with a p99 gap of 272 ms. That is 22% of its roofline. It is one run of 7 s, with no answer checked:

    bench/real_size.py build/moehub --shape latent --warmup 4 --seconds 7 --check 0

## Why nothing overflows

### Bounds

| Quantity | At most | Because |
|---|---|---|
| `dot(f, c)`; `dot(z, r)` | 2^24; 2^31 | `1024 * 127^2`; `512 * 2047^2` |
| A Term | 2^29 | `2^21 * 15^2` |
| A rank's sum; a rank | 2^31; 2^61 | `64 * 1023 * 32258`; `ek` is at most 26 |

## The conversion in 0.14.0

[Version 4's conversion](importing-families.md#from-a-checkpoint) applies, and this:

| In the checkpoint | In the folder |
|---|---|
| A head's key rows of `kv_b_proj` | Its `fold`, transposed |
| Its value rows | Its `unfold`, whose columns are mixed twice, since Weigh's result is still mixed |
| The scale of scores, with YaRN's `mscale` and `mscale_all_dim` | In `queries` |
| The inner norms' epsilon, which is 1e-6 [but for GLM's latents](bugs/glm-latents-ignore-their-epsilon.md) | Their inputs are scaled so that the model's one epsilon has that effect |
| The index's LayerNorm | Norm, once the mean row is taken from `wk` |
| DeepSeek's index, which pairs `j` with `j + 32` | Reordered, so that pairs are neighbours |
| A channel that one tensor makes large and the next uses faintly | Evened out by a factor of up to 256. The inner norms' gains are such factors, and the checkpoint's go into the next matrix |
