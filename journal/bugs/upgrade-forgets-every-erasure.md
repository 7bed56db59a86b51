# The upgrade forgot every erasure, because GCC 12 dropped half of each id

Rank 1, fixed.

Models found it twice: while writing the tests of the upgrade to store format 3, and on real stores. No release had this code.

An erasure of format 2 was read with the low half of its id as 0, so after an upgrade the erased stream came back from a coordinator that had missed the erasure. The
source was right: Clang, `-O0` and the sanitizers all read the id whole. GCC 12.2 at `-O1` or `-O2` stored a constant 0, and stopped doing so with `-fno-ipa-modref`.

Any use of `wire::decode` could meet the same fault, so that optimization is now off for everything but the kernels. clang-tidy refuses the flag, so `cmake/gcc.specs` passes it.
Whether a released program has such a fault somewhere else is not known.

`Formats/Upgrade.KeepsEachLifetimeWhateverTheSettingBecomes/1` in `tests/unit/streams/upgrade_test.cc` fails without the flag.
