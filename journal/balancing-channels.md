# Balancing channels at import

## The problem

Multiply one RoPE pair of a head's keys by 64 and divide the queries' by 64, and the float model is unchanged. But 64 values share one scale, so the other 62 lose six bits.
Mixing does not help: it spreads the outlier's rounding error over the block. With that planted in Granite, the same top token fell from 97% to 87%, and nothing said so.

The same freedom exists wherever one matrix's outputs meet another's only channel by channel: keys and queries (or their norms' gains, in Qwen3), values and the output
product, and an expert's `up` and `down`. Checkpoints that were prepared for quantisation use it on purpose.

## Options

| Option | Result |
|---|---|
| Balance every channel by its weights' norms | [Tried earlier](trained-models.md) on queries and keys: that part's KL went from 0.0013, 0.0008 and 0.009 to 0.0017, 0.0007 and 0.008. No gain, and every import would get a new fingerprint |
| Balance by activations on sample text | Not tried. An import would need text, and float results that are the same on every machine |
| 16-bit keys | Needs a new arithmetic, and does nothing for the other two places |
| **Balance only channels that are far out, by powers of two** | Below. It rounds nothing, and Granite's folder keeps its bytes |

A channel's ratio is the energy of the weights that make it over that of the weights that use it, against the median of its matrix. The median is not each head's,
since a whole head of large values would cost the other heads' columns of the output product their precision.

Granite's own channels are out by at most 0.7 octaves in keys, 0.9 in values and under 1.5 in experts, against their head's or expert's median. So a channel moves only if it is out by 1.5 or more.

## Results

Granite against float32 `transformers`, on 600 tokens each of a manual, Python and C++. One channel in 64 was planted in every layer, or one pair in each head of keys. Mean KL, and the same top token:

| Planted | Before | Balanced |
|---|---|---|
| Nothing | 0.0034, 97.4% | The same folder |
| Keys, by 64 | 0.0785, 86.9% | 0.0034, 97.3% |
| Values, by 64 | 0.0160, 94.6% | 0.0034, 97.6% |
| Experts, by 64 | 0.0108, 96.0% | 0.0037, 97.5% |
| All three, by 4 | 0.0037, 97.0% | 0.0035, 97.6% |
| All three, by 2 | 0.0034, 97.4% | 0.0031, 97.6% |

Only keys had been reported; the other two were found by asking where else the freedom exists. The second pass over the weights took Granite's import from 7.9 to 10.8 s on two cores (one run each).

It cannot see an outlier that comes from the activations alone, such as an expert that is rarely but hugely active.
