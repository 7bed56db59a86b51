# AMX without the processor

## The problem

A prototype on a Xeon had shown that tiles make experts 1.2 to 2.0 times as fast, and attention 1.7 to 2.8. No machine with AMX was at hand when the kernels were written. **Their bits are tested, and their speed is not.** They have since [run on a real processor](parity-of-weights.md#amx-on-a-real-processor).

## How the bits are tested

The tile code uses four operations: zero, load, store and multiply.

| Check | Finds | Runs on |
|---|---|---|
| The same code over plain loops (`MOEHUB_ISA=plain_tiles`), in the twins tests and in clusters | Wrong logic, and shapes that the processor would refuse | Anything |
| The real object code, with a signal handler that decodes and carries out each refused instruction | Operands in the wrong order, a wrong sign or configuration, and faults that show only with 16 lanes | AVX-512 |
| A node's check at start | Whatever both of those misread in the processor's manual | The real thing |

A node that fails the last one stops, as it does for any wrong arithmetic. Falling back to AVX-512 would hide a faulty processor.

## Guesses to check on hardware

Run `kernel_shapes` and `kernel_attention` with `MOEHUB_ISA=amx` and `avx512`.

| Choice | Reason | The other way |
|---|---|---|
| Products use tiles from 5 rows and 128 inputs | Below that, vectors keep up with memory | Always |
| Sums leave their tiles every five blocks | The outliers are added there, while the weights are at hand | With 16 rows or fewer, keep them for the whole row, as the prototype did |
| Five blocks of 4-bit weights are unpacked, and then multiplied | Simple, and memory is fetched during both | Unpack between the multiplications, as the prototype did |
| Tiles are configured for each product and each sheet | No state outlives a call | Once a thread |
| Values are rearranged from pairs to fours for each chunk | Pages keep one layout on every processor, and it is one instruction a line | Store fours, which [was slower](kernels.md) with vectors |
| Attention always uses tiles for heads of 64 and 128 | | Vectors for one or two queries, or a short window |
