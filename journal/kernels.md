# The vector kernels

## The problem

The target was under 80 us of one core for a `fernhollow` decode token at context 2,000, in batches of 4 to 10 streams
with cold caches, and under 45 us for a prompt token in pieces of 32. **Both are missed**; `docs/kernels.md` has the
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

## Not done

- For large batches of `medium` and `full`, the shares of the two limits add up to about one: while further rows reuse
  a panel, nothing new is fetched. Fetching the next expert during that time could gain perhaps a fifth on one core, and
  nothing when all cores share the memory.
- There is no AVX-VNNI or NEON version. Those processors use the AVX2 and the portable kernels.
