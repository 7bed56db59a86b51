# The links' cipher used AVX-512 that the system had switched off

Rank 1, fixed. No release had it.

**Found by** reading. No such host was at hand, so the crash itself was not seen.

**How it shows.** A node would die of SIGILL at its first link, on a processor that has VAES but whose kernel or hypervisor has not enabled AVX-512's registers.

**Cause.** The choice rested on `imb_get_feature_flags()`. That reports what CPUID says: version 1.3 of the library has no XGETBV, the instruction that tells what the system has enabled.

**Fix.** It also needs `__builtin_cpu_supports("avx512f")`, which looks at both, as the choice of kernels does.

**Test.** `CipherLibraryDeathTest.IsOpenSslsOwnIfTheSystemHasSwitchedAvx512Off`. It can fail only on a processor with VAES, and with OpenSSL 3.0.
