# Latent attention and selection

## The problem

The models that need a cluster, GLM-5 and DeepSeek-V3, were refused. They keep one latent of 512 for each position instead of keys and values, and
the newer ones select 2,048 positions with an index. A design study had fixed the integer arithmetic in NumPy, and
[docs/latent-attention.md](../docs/latent-attention.md) keeps its bits. What was open was how it fits a worker, whose caches, exports and planner all
assumed one size of row for every layer.

## Cache rows

Options, which were reasoned and not timed against each other:

| Option | For | Against |
|---|---|---|
| Cut a row into five ordinary heads of 64, and the index key into a sixth | No change to pages | A head lies in tiles of 16 positions, so one selected row would touch about 60 lines instead of 11 |
| Give every layer the larger row | One size | GLM-5.2 has an index in 21 of 78 layers, so 60 KB a token instead of 53 |
| **Each layer has its own `RowShape`; a latent row lies in one piece** | No waste, and a gather reads whole lines | Exports need byte offsets, and pages have two sizes |

The index keys have their own plane and their own parity, so ranking reads 130 bytes a position and checks exactly those. A block on disk has the rows as they
cross a wire, not as they lie in memory. So tuned kernels may change the layout in memory without making kept blocks unreadable.

## The hook in a batch

The study had separate matrices for the index's key and its queries. They have the same inputs as `latents` and `queries`, and every row has its own scale, so
appending them changes no bit. `latents` then takes the place of `qkv`, and a batch differs in only two steps: writing a row, and attending.
Each head's `fold` and `unfold` is a slice of whole panels of one matrix, so the existing product kernels and their parity serve them.

A selection stays in the batch. Sending it on would add up to 8 KB to a hidden state of 12 KB, so spans begin only at index layers instead.
That broke `moehub up` in `spans` at first: its stand-in for `max_expert_share` assumed even spans, and a model with indexes in layers 0 and 1 of 4 did not fit.
`moehub logits` had made a new batch for each layer, and now keeps its batches from one index layer to the next.

## The loops

One function, `dot_rows` in `kernels/latent_chunks.cc`, makes the scores, the ranks and the weighted sums from 16-bit copies of a chunk, and the compiler vectorises it. Parity is taken from the bytes as they are copied.
The product kernels could have made the scores, with the folded queries as a matrix, but a panel has 64 outputs and the preset has 16 heads.

Its speed has not been measured against a roofline yet. `layer_bench --preset latent` times it.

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

The texts were Python's manual, a journal entry, Python and C++. No chat was among them, and [chats have four times the KL](../docs/trained-models.md#accuracy) in Granite's own form.
The random checkpoints have two traps more than the study's: norm inputs so small that the epsilon matters, and index keys with a large mean.
The rewritten Granite also named the planets on four workers while one and a coordinator were killed, with the reference's tokens.

The existing `Balancer` was not used. It has one maker and one user for each channel, and `q_b_proj` takes part in three such links.

## Not checked

- No trained weights of these families could be had, and no trained index. Their tensors' names come from `transformers` 5.27.1.
- Copies of the published configs of GLM-5 to 5.3, DeepSeek-V3, R1 and V3.2 pass `plan`. Their tokenizers could not be had.
- A plan that does not fit takes 12 s of CPU to say so for GLM-5.2, all of it in placing 78 layers' shards.

## DeepSeek's tokenizer

It is refused for its `pre_tokenizer`, so DeepSeek's checkpoints can be planned but not yet served. In a third party's copy of V4's tokenizer, the role tokens are not marked special.
Whoever accepts that tokenizer must make them control tokens, or a user's text could forge a turn.
