# Kernels that had never run on their hardware were the default

Rank 3, fixed.

A model's review of the known issues found it. A processor with AMX got the AMX kernels, which have been tested only in emulation. The check
at the start covers few shapes, so a wrong token could have gone unnoticed.

**Cause.** The default was the fastest set that the processor has.

**Fix.** The default stops at AVX-512. `MOEHUB_ISA=amx` still chooses them.

**What remains.** That a machine computes rightly is still [an assumption](../../docs/guarantees.md).

**Cost.** Whatever AMX gains, which has not been measured.

**Test.** `IsaChoice.AmxIsUsedOnlyIfItIsNamed`.
