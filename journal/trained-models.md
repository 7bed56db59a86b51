# Trained weights in integers

## The problem

The narrow arithmetic saturates at 31.25, and Granite's residual reaches 3,167 beside values of 0.06. A design study imitated schemes in
floating point, on 5,624 tokens:

| Scheme (the design study's figures) | Perplexity ratio | Mean KL | Same top token |
|---|---|---|---|
| Narrow | 22,929 | 10.1 | 1.4% |
| Without saturation | 1.017 | 0.022 | 93.5% |
| And 14 fraction bits in the residual | 1.011 | 0.016 | 94.3% |
| And block scales with a mantissa | 1.008 | 0.011 | 95.6% |
| And each block mixed, with the norms' gains in the weights | 1.004 | 0.005 | 96.9% |
| llama.cpp's Q8_0 | 1.005 | 0.004 | 97.3% |

## Choices

These were reasoned, and not measured apart.

- **Block scales are eighths of an octave**, not mantissas. One still fits a byte, so an expert's input keeps its form on the wire, and a value's scale
  still adds to its score.
- **All values have 14 fraction bits.** With 10 for the inner ones, the importer would have had to choose a scale for each matrix and undo it in the next.
- **Attention keeps two maxima.** A position that takes most of the attention often has a tiny value. Its folded weight is then too coarse to give the softmax's total.
- **Each kernel's source is compiled once for each arithmetic,** so the narrow kernels test no flag at run time.

## Where the error comes from

Each part was rounded alone, in floating point, on 600 tokens each of a manual, Python and the Apache licence. None of these is in the reported set. Mean KL:

| Rounded | Manual | Python | Licence |
|---|---|---|---|
| Everything | 0.0048 | 0.0034 | 0.022 |
| Embedding | 0.0006 | 0.0002 | 0.003 |
| Query, key and value product | 0.0021 | 0.0015 | 0.013 |
| Cached keys, and queries | 0.0013 | 0.0008 | 0.009 |
| Cached values, and the output product | 0.0014 | 0.0007 | 0.004 |
| Router | 0.0014 | 0.0006 | 0.012 |
| Gate and up product | 0.0016 | 0.0011 | 0.009 |
| Down product | 0.0009 | 0.0005 | 0.004 |
| Head | 0.0002 | 0.0002 | 0.00004 |

The parts add up to twice the whole, and no one part dominates. The likely reason is that any small error tips near ties between experts.

| Change | Manual | Python | Licence | Kept |
|---|---|---|---|---|
| The norm keeps the root of its gains: query, key and value product alone | 0.0016 | 0.0010 | 0.008 | yes |
| The same: gate and up alone | 0.0011 | 0.0007 | 0.008 | yes |
| The same: everything | 0.0039 | 0.0028 | 0.017 | yes |
| The power 0.75 instead: query, key and value alone | 0.0019 | 0.0010 | 0.008 | no |
| The root of each column's norm instead of its gain: everything | 0.0039 | 0.0028 | 0.020 | no: no better, and a second pass over the weights |
| The root of each column's norm: head alone | 0.0003 | 0.0002 | 0.00004 | no |
| Balancing queries against keys by their rows' norms: those alone | 0.0017 | 0.0007 | 0.008 | no |

The guess was that the gains belong wholly in the weights. Splitting them costs nothing at run time and removes a fifth of the error.

## The peer

None of the 14 versions of llama.cpp's CPU build on conda-forge, from 5649 to 9222, has an AVX instruction in its CPU library (by `objdump`), and none
ships variants for each processor. The CUDA builds do not install without a GPU. The ratios in [peer.md](peer.md) are to the same 9222.

One run each, on 32 cores with AVX2, at commit 81892db. An 8-bit cache aborts on Granite unless `LLAMA_ATTN_ROT_DISABLE` is set.

| llama.cpp: threads a copy, cache | Tokens/s at 64 streams | Without prompts | One stream | First token |
|---|---|---|---|---|
| 1, q8_0 | **275** | 368 | | |
| 2, q8_0 | 251 | 335 | | |
| 4, q8_0 | 223 | 294 | | |
| 4, f16 | 171 | 209 | | |
| 4, f32 without flash attention | 204 | 269 | | |
| 8, q8_0 | 218 | 291 | | |
| 16, q8_0 | 104 | 123 | **60** | 4.1 s |
| 32, q8_0; f16; f32 | | | 40; 35; 43 | 5.0; 4.6; 5.0 s |

| moehub | Tokens/s at 64 streams | One stream | First token |
|---|---|---|---|
| 2 workers, `spans`, coordinators of one thread | 588 | 62 | 1.3 s |
| **The same with six threads** | 626 | 97 | 1.3 s |
| 2 workers, `mixed`, six threads | 449 | 52 | 1.6 s |
| 4 workers, `auto`, six threads | 577 | 76 | 1.2 s |

The worst gap was one stream's rate: a hub read the 50 MB head on one thread for every token. `up` now gives coordinators a fifth of the cores each
when the vocabulary is large. The script first timed the peer on decoding alone while moehub also read prompts; it now prints both.

## Granite's accuracy in 0.14.0, by text

| Text | Tokens | Perplexity ratio | Mean KL | Same top token |
|---|---|---|---|---|
| Prose: Python's manual | 2,499 | 1.000 | 0.0038 | 97.4% |
| Prose: a journal entry | 2,499 | 1.001 | 0.0042 | 95.1% |
| Python | 2,499 | 0.999 | 0.0026 | 97.6% |
| C++ | 2,499 | 1.003 | 0.0030 | 97.9% |
| Chat | 1,389 | 1.004 | 0.0163 | 96.2% |
| **All** | 11,385 | 1.001 | 0.0050 | 96.9% |
| Of those, past position 2,000 | 1,996 | 0.998 | 0.0034 | 97.4% |

With 12-bit keys, which `import` gives only to gpt-oss and GLM, all of these texts have a perplexity ratio of 1.001, a mean KL of 0.0039 and 97.2% of the top tokens.
