# Naming and checking a model without reading it

## The problem

Every node must know the model's fingerprint before its first handshake, and must notice a cut or flipped weight
file. The `full` preset has 122 GB, of which a worker reads a fifth at most and a coordinator almost nothing. A
node may also compute its weights in place of reading them, and should be able to join nodes that read theirs.

## Options

None of the losers was built; they were set aside by reasoning.

| Option | Why not |
|---|---|
| Hash all weights at start | Reads 122 GB on every node, and needs every file on every machine |
| One checksum for each whole file | A file of `full` has 16 experts and 315 MB. Reading one expert means hashing all of them, and then reading it again, after the check |
| One file for each expert | 6,144 files of 6 KB for `fernhollow` |
| Every tensor's checksum in the manifest | About 25,000 entries for every node to parse at start |
| **Tensor checksums in each file's header, header checksums in the manifest** | Chosen |

With the last, the bytes that are hashed are the very bytes that are used, and the manifest has one line a file.
Its cost is that damage in a tensor that a node never reads goes unseen by that node. It cannot change an answer.

## Weightless folders

A fingerprint over the weights' checksums cannot be had without making all the weights. Hashing only the
configuration, which has the seed, is instant but trusts too much: edit the seed in a written folder, and seed 7's
weights would pass as seed 8's. So `synth` leaves a seal over the configuration and the checksums. While it holds
the fingerprint omits the checksums, and once it breaks the fingerprint includes them.

This relies on the arithmetic's version rising whenever the synthetic formula changes.

## The tokenizer

Training SentencePiece needs a corpus, and floating-point sums that need not agree between machines. The
synthetic model is written directly, from a list of words and syllables, with one whole-number score for all
pieces. Text comes from a table of each token's bytes, not from the library's decoder, so that it can be cut at
any token. U+2581 is encoded as its three bytes, since the library would return it as a space.
