# Version 4 of the arithmetic

## The problem

The wide arithmetic rounds each block of 64 products on its own, so on AMX every block must leave the tile. A prototype's int8 experts were
1.2 to 1.4 times as fast as the VNNI kernels with those bits, and 1.4 to 1.9 with one scale a row; 4-bit experts with a short list of outliers
1.7 to 2.0. It also cannot hold gpt-oss or GLM-4.5: no MXFP4, biases, sinks, YaRN, clamps, sigmoid routing or dense layers, and too small a range.
A version is frozen once a folder is written in it, so all of this had to come in one. [The specification](../docs/reference/arithmetic-4.md) is the result.

No machine with AMX and no trained gpt-oss or GLM was at hand. Accuracy is Granite's, and speeds are one Zen 5 core's on a crowded host.

## Products

Simulated in floating point on Granite: eight texts of 512 tokens against float32, none of them in the reported set. The mean KL is ruled by a few
tokens whose experts change, and the same top token is good to only 0.3 points, so the **median KL** decided. "Planted" makes two channels of each norm's
output 40 times as large, and their columns as much smaller, behind the importer's back.

| Activations of the int8 products | Median KL | Mean | Same top | Planted: median |
|---|---|---|---|---|
| Wide: mixed by 64, a scale a block | 0.00228 | 0.0070 | 96.6% | |
| The same with a 16-bit embedding, as in all below | 0.00226 | 0.0076 | 96.8% | 0.00307 |
| Mixed by 64, a scale a row | 0.00295 | 0.0086 | 95.8% | 0.00464 |
| **The whole row mixed, a step of 4 significant bits** | 0.00239 | 0.0089 | 96.2% | 0.00365 |
| The same without the signs | 0.00248 | 0.0094 | 96.1% | |
| With a step of 8 significant bits | 0.00237 | 0.0120 | 96.2% | |
| With a power of two | 0.00285 | 0.0083 | 96.3% | |
| With one outlier in 128 as well | 0.00220 | 0.0078 | 96.4% | |
| With an exact router | 0.00227 | 0.0072 | 96.0% | |
| With 12-bit keys and queries | 0.00199 | 0.0065 | 96.3% | |
| Nothing mixed, one outlier in 128 | 0.00340 | 0.0102 | 95.7% | 0.00516 |

- **Mixing the whole row wins back nearly all that one scale loses,** and needs no list of outliers, so dense products and the head are pure tile work.
  The guess was that unmixed rows with outliers would do as well, and so give one form for everything. They do not: weights need the mixing too.
- **Any multiple of 64 mixes.** gpt-oss's 2,880 is 64 x 45, so a Hadamard transform of the largest power of two would leave it in blocks of 64.
  Further stages at the distances n / 2, n / 4 and so on finish the job with vertical additions alone. Padding to 3,072 would cost 7% of the weights' bytes.
- **The signs** keep a row with a mean, or query heads that share their values, from piling up in a few elements. They cost one masked subtraction.
- **A step is a plain integer of 4 significant bits.** Quantizing is then "the nearest multiple", with no table and no clamp, and a cache row's step fits a byte.
- **The rescale is the exact product, rounded once.** It fits a double, so a kernel may use whichever unit is quickest. A scale has 16 bits, since
  gpt-oss's slope of 1.702 must go into MXFP4's power of two. Float32 would be cheaper still, but the product promises integers.
- A finer router gains 5%, and would have been a second kind of product. The 16-bit embedding gains nothing measurable; it stays because hubs hold it in that form anyway.

## Four bits

The same simulation. MXFP4 rows are against the float model with those experts.

| Experts | Median KL | Mean | Same top |
|---|---|---|---|
| MXFP4 with exact activations | 0.00195 | 0.0054 | 96.9% |
| With no outliers | 0.00436 | 0.0118 | 95.1% |
| With one in 256; **128**; 64 | 0.00236; 0.00216; 0.00206 | 0.0067; 0.0057; 0.0059 | 96.4; 96.1; 96.4% |
| From float weights: MXFP4 itself | 0.0528 | 0.132 | 85.0% |
| MXFP4's codes times 1..10 | 0.0333 | 0.100 | 87.0% |
| **Searched codes within 12, times -10..10** | 0.0289 | 0.088 | 87.9% |
| The same, mixed | 0.0321 | 0.091 | 88.2% |
| A table of bytes times -127..127, which no int8 tile could hold | 0.0277 | 0.082 | 87.7% |

- **One form, a code times a small factor, holds both MXFP4 and the lossy option,** within 4% of the best table. The codes are in `config.json`, since a
  shuffle takes its table from a register anyway. On Student's t weights the searched codes err by 8.3%; codes up to 15, 21 or 31 with coarser factors by 8.5, 8.6 and 8.8%; plain int4 by 9.1%.
- **The number of outliers is in `config.json` too,** so that it can be traded against speed on real weights.
- **Far exponents are fractions, and the sum is rounded down once.** Nested floors are exact, so any span is added in 32 bits, the smallest blocks first. A kernel
  may list such blocks, or make extra rows of four octaves each. How common they are in gpt-oss is not known. Shifting left instead would have needed 64-bit sums.

## Attention

- **Chunks of 256 have their own maxima, in whole octaves, and are folded in order.** One pass suffices, a long context can be split among threads, and thin
  attention is kept without dithering: at 131,072 positions the error is under 0.6%. Adding chunks against a global maximum would allow any order, but a
  prompt's kernel would have to keep 2 bytes for every score.
- **The exponential is `((1 + f)^2 + 2) / 3`,** whose 3 cancels. It needs no table, and since maxima are whole octaves, it serves both the weights and their total.
  The guess was that this would save a third of the vector work. It measured the same as version 3's (below).
- Weights of 8 bits would halve the tile work, but need a chunk of 64, whose rescaling costs as much, and overflow AVX2's `maddubs`. This was only reasoned.
- **Finer keys have 12 bits, not 16,** so that a dot product fits 32 bits, and queries get them too. On Granite in integers, with the reported set:

| Mean KL; same top token | 8 bits | 12 bits |
|---|---|---|
| As trained | 0.0055; 97.0% | 0.0039; 97.2% |
| One pair of every key 64 times as large, and not balanced | 0.093; 86.6% | 0.0042; 97.0% |

## The other mechanisms

These were reasoned, and not measured apart.

- **Every matrix has a bias and every head a sink.** That is 0.1 to 1% more bytes, and no switch.
- **Constants go into the weights:** the scale of scores, YaRN's factor, the gate's slope and the routed scale. So gains have 32 bits.
- **gpt-oss's range costs nothing.** Norms undo a common factor of the residual, so only the least epsilon had to fall. A 64-bit residual would have doubled the replies.
  The compact state has an exponent a block, so that one massive value coarsens 63 others and not the row.
- **An expert's output is rounded to that compact form,** so a worker that holds one of a row's experts may reply with half the bytes. The engine does not do so yet.
- **A dense layer is a shared expert with no routed ones.** It could have been cut into routed experts with a rigged router, which needs no change in the engine, but 2% more memory.
- **A key that a program does not know is refused,** so groups of experts or latent attention can come later without a version 5.

## Can it be fast?

Throwaway AVX-512 code, the best of 300 runs in the first-level cache. The first three were checked to give the plain loops' bits; attention's was only timed.
By `kernel_bench`, that core makes at most 460 int8 multiply-adds a nanosecond.

| Nanoseconds an element, by width | 64 | 640 | 1,408 | 2,560 | 2,880 | 4,096 | 12,288 |
|---|---|---|---|---|---|---|---|
| Mix and Quantize | 0.55 | 0.31 | 0.37 | 0.30 | 0.52 | 0.34 | 0.45 |
| Quantize with outliers, by bisecting for the step | 0.58 | 0.24 | 0.29 | 0.18 | 0.27 | 0.27 | 0.28 |
| For scale, the wide Norm and Quantize | 0.58 | 0.40 | 0.44 | 0.39 | 0.42 | 0.42 | 0.38 |

The rescale takes 0.09 ns an output, in doubles. From dot products to weights, with the fold, takes 0.17 ns a score with heads of 64 and 0.18 with 128; version 3 takes 0.17.

So a row's visit to an expert of 2,560 x 2,560 spends about 2.3 us outside its sums, counting 0.35 ns for each SwiGLU and each rounded output together. The sums take
43 us at VNNI's peak, and 7.9 at AMX's nominal 2,500 a nanosecond; reading the 4-bit weights at 10 GB/s takes 70 us for each of 15 rows. At 640 x 640 those are 0.6, 2.7, 0.5 and 4.4 us.
A score's products take 0.42 ns at VNNI's peak and a nominal 0.08 with AMX, so there the vector work will set the pace, as it would in version 3.
None of this was timed with AVX2, whose products are several times slower, or on Intel, whose vector units are half as many.

## How it is checked

The C++ reference and batch path gave the NumPy specification's bits at their first run; both have one author. In integers, Granite keeps 97.0% of float32's top tokens,
where version 3 keeps 97.1%, and 90.2% with 4-bit experts. Random gpt-oss, GLM-4.5 and Qwen3-MoE checkpoints with planted
outliers are within 1.4, 1.6 and 2.0% of `transformers` at the median position, and a test removes each mechanism in turn to show that the comparison would notice.
Another sets tensors to the ends of their ranges; on those folders the plain loops also ran clean under UBSan and ASan.

The older versions now share the widened gains and scales, and one reference. On `fernhollow`, loading included, the batch path runs 0.7% more instructions than 0.9.0's and the reference 1.4%.
Their processor times were 0.98 and 1.02 of 0.9.0's, as the median of 30 pairs on a crowded host.

## Granite in each version

### Speed

Tokens a second of Granite on one thread of a Zen 5, as medians of five runs. [Kernels](kernels.md#speed) has single products.

| | Version 3 | Version 4, 8 bits | Version 4, 4 bits |
|---|---|---|---|
| A prompt, with AVX-512 | 609 | 657 | 599 |
| One stream's answer | 69 | 64 | 89 |
| A prompt, with AVX2 | 124 | 193 | 241 |
| One stream's answer | 54 | 56 | 66 |

## Why nothing overflows

### Bounds

These hold for any tensors that are not refused, and any input. `n` is at most 2^15, so there are at most 16 stages.

| Quantity | At most | Because |
|---|---|---|
| Mix's results | 2^30 | Each stage at most doubles the peak |
| A product's `sum`, and any part of it | 1.57 x 10^9 < 2^31 | `127 * (127 n + 32000 * 256)` |
| `sum * a * m` | 2^51 | So a double holds it exactly too |
| 16 products of a code and a byte | 30,720 < 2^15 | `16 * 15 * 128` |
| Two products of a weight and a mixed input | 32,258 < 2^15 | Neither is -128 |
| Norm's sum of squares; what meets the gain | 2^61; 2^30 | `n * 2^46`; `sqrt(n) * 2^22` |
| `dot(q, k)`; a score | 2^29; 4.8 x 10^8 | `128 * 2047^2`; `2^21 * 15^2`, which is less than L |
| `w`; a chunk's `sums`; its `total` | 23,040; 2^30; 2^27 | `6 * 2^16 * 15 / 2^8`; 256 times that times 127; `256 * 6 * 2^16` |
| `SUMS` times its factor | 2^60 | 512 chunks, and a factor of at most 2^21 |
| `x` within a layer | 2.11 x 10^9 < 2^31 | `2^29 + 3L + 16`, since shares add up to at most 1 |
