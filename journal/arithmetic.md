# The arithmetic

## The problem

Every token must have one possible value on any machine, in any batch, with experts added in any order. It must also be
cheap. A `fernhollow` token is only 2.4 million weight multiply-adds, about 6 us of one core, so everything around them
decides the speed: 14 quantizations a layer, and 70,000 attention scores at context 2,000. The earlier design study
measured 41 us a token for an exp table that needs gathers and 208 us for top-p by sorting. So each step was designed
from what a vector of 32-bit lanes does in one instruction. `docs/reference/model.md` is the result.

Unless a figure is given, an option below was weighed on paper and not built.

## Choices

**Scales of activations and cache rows are powers of two.** A free scale needs a division for every block, and a wide
multiplication wherever the block is used. An exponent needs a count of leading zeros and a shift. The price is up to
one of the eight bits. Against double precision, a matrix product is within 2% (root mean square), and attention with
RoPE is off by 1.2% over 3 positions, 2.4% over 128 and 3.4% over 32,768 (`tests/unit/kernels/accuracy_test.cc`).

**A weight row's scale has 10 bits.** A block's dot product has 21, so their product stays in a 32-bit lane. A wider
scale needs even and odd lanes multiplied apart and merged, and AVX2 has no 64-bit arithmetic shift. The scale's
exponent follows from the matrix's shape, which saves a third tensor for each of 12,000 matrices. The limit is real: a
trained checkpoint with very unequal rows would need that third tensor, and a new arithmetic version.

**One grid, 2^-10, and outputs that stop at 32,000.** The first sketch added experts on a finer grid, in 32 bits. But
routing shares add up to at most 1, so with outputs just short of 16 bits every partial sum fits 16 bits with no
saturation, and an expert server's reply is half the size. Activations peak at 11.3 of the possible 31.25. The compact
hidden state's exponent is therefore 0 on the presets; only the property tests reach the others.

**Attention takes two passes.** A running maximum, as in flash attention, rounds differently depending on where the
blocks fall. The exponential has 16 steps an octave, so the table is one register and the look-up one permutation. Its
2% error is of the same size as that of the int8 keys. The router and the sampler multiply two such tables, for 256
steps an octave.

**A value's exponent goes into its score.** Shifting each 15-bit weight by its value's exponent would have cost three
or four of its bits, and left the numerator and denominator with different roundings. Adding the exponent to the score
keeps all 15, and the denominator undoes it exactly.

**Ranks are distinct keys.** A logit above the complement of its id orders tokens totally, with ties to the lower id.
Top-k and top-p then become one bisection each, and need no special case for ties. Bisecting to the end took 28 passes,
and a token with its head cost 7.1 us (6e4660e). Stopping once no further token can go, with an unrolled sum, gave about
2.5 us (26d9d00), on the same busy machine.

## How it is checked

- The plain loops are compared with real-number functions, the vector kernels with the plain loops, and batches with the
  reference. The property tests draw mostly extreme values, and pass under UBSan, which checks the overflow bounds.
- `tests/spec/spec_model.py` follows `docs/reference/model.md` in NumPy. It has the same author as the page, so it shows that the
  page is sufficient and right, not that a stranger finds it clear. The pinned answers came from it, and the C++
  matched them at the first run.
- The design's weight scales gave the demanded behaviour with no tuning: the median layer's hottest expert gets 4.4
  times the mean load.

## How the synthetic weights behave

`tests/unit/model/behaviour_test.cc` measured these on `fernhollow` with seed 0.

| Behaviour | Measured |
|---|---|
| The hottest expert's load over the mean, on 3,000 random tokens | 4.4 in the median layer; 3.0 to 5.8 |
| Layers whose hottest expert differs between two texts of 1,000 tokens | 17 of 48 |
| Root mean square of the hidden state, over all layers and 500 tokens | 0.76 to 3.6; the largest value is 11.3 of a possible 31.25 |
| Distinct runs of four tokens in a sampled answer of 2,000 | all 1,997 |
| Replacing a token's weakest chosen expert, in any one layer | changes its logits |
| Changing the fourth of 1,000 prompt tokens | changes the answer |
