# Attention crashed if the linker did not align a table

Rank 1, fixed. No release had it.

**Found by** `AttentionTwinsTest.AttendAcrossPages`, after an unrelated change had moved the program's constants by 32 bytes.

**How it shows.** A worker with a narrow or wide model dies of SIGSEGV in `attend_short`, at the first window that does not begin on a tile. A build has the fault always or never.

**Cause.** `JoinedTile` read `kTileSlots` through a vector type that was marked `aligned(1)`. GCC 12 drops that mark when the vector's size is a template's parameter, and so used an aligned load.
The table has no alignment of its own since it [moved to `fixed_point.cc`](flipped-lane-table-changes-tokens.md). In df5e3a02 it happened to lie on a multiple of 64.

**Fix.** It is read with `memcpy`. The two other vector types with that mark have fixed sizes.

**Test.** The same test, which sees the fault only in a build whose table is not aligned.
