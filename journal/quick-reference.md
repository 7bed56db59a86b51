# A reference that checks a real-size answer in a minute

## The problem

The reference computed one token of one stream at a time, on one thread. `slice` has 17 GB of weights and the reference keeps 8 GiB, so it also made half
of its experts again for every token. A token took 2.4 s, and one answer of 750 positions half an hour. Every real-size run waits for such a check.

## Options

Single runs of `slice` on 8 shared cores of an AMD Zen 5.

| Option | Result | Kept |
|---|---|---|
| Use the vector kernels | Not tried: the reference would no longer check them | no |
| Split each product's outputs among threads, and read a layer's experts side by side | 24.3 to 11.3 s for ten tokens. Making four experts takes most of what is left, and only four threads | yes |
| Keep more weights, by `--memory` | 60 tokens in 30 s, with the first reading | yes, but the default stays: a check often runs beside the cluster |
| Take up to 1,024 positions through each layer together | 750 positions in 32 s; 26 s with 4-bit experts, and 9 s for `scale` | yes |

The last gains most, but needs the tokens beforehand. A check has them: those that the cluster sent. They serve as a **guess**. The reference still samples every token
from its own logits, and at the first that differs it forgets the guess and begins again. So a guess can change only the time, which a test shows with wrong tokens at
five places.

The threads are started afresh for each step, rather than taken from the engine's pool. That costs tens of microseconds a thread, and keeps the pool out of
the code that judges it. Steps of small models stay on one thread.

## What went wrong

The plain attention read to the end of its history, which now also held later positions. The answers looked plausible. The tests that compare many positions at
once with one at a time caught it, and the pinned answers did not, since they feed single tokens.
