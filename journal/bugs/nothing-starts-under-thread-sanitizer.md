# No program started under ThreadSanitizer

Rank 3, fixed. No release had it.

**Found by** running `kernels_test` and `model_test` from a build with `-DMOEHUB_SANITIZE=thread`.

**How it shows.** The program dies of SIGSEGV before `main`. Other builds are not affected.

**Cause.** The loader calls the resolver of each `MOEHUB_CLONED` function before it has linked the sanitizer's calls. GCC 12 instruments some resolvers and not others:
4 of the 24 in `kernels_test`, all in `packed_outputs.cc` and `weighing.cc`.

**Fix.** Nothing is cloned under ThreadSanitizer.

**Test.** Any test in such a build, as in `make sanitize`.
