# A flipped bit in a table of lanes changed tokens unnoticed

Rank 1, fixed.

**Found by** a tester of the checks for flipped bits, a model, on real processes. It listed the program's read-only tables with `nm`, and flipped a bit in one that no check covered.

**How it shows.** With `MOEHUB_ISA=avx2`, one bit in each coordinator changed 40 of 40 answers of `fernhollow`. No node stopped.

**Cause.** `check_tables()` covered only the arithmetic's tables. Two others stood beside their kernels. AVX2's sampler packs lanes by one of 2,048 bytes, and attention joins a window's first and last tiles by one of 768.

**Fix.** Both are now declared in `kernels/lane_tables.h`, and `check_tables()` covers them. It reads 7 KB instead of 4. That was not timed.

**What remains** is no longer than a vector, and the compiler treats it like any constant in the code. No check covers those.

**Test.** `FlippedTablesTest.EveryBitIsChecked` flips each bit of both tables.
