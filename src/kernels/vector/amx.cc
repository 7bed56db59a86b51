// The kernels for AMX, beside AVX-512.

#ifdef __x86_64__
#include "kernels/vector/amx_tiles.h"
#include "kernels/vector/avx512_prelude.h"

namespace moehub::amx {

namespace without_tiles = avx512;
// A run of blocks and its sums leave no room in the first-level cache for the next.
constexpr int kFetchLocality = 2;

#include "kernels/vector/avx512_operations.inc"

#include "kernels/vector/tile_kernels.inc"

}  // namespace moehub::amx
#endif
