// The kernels for AMX, beside AVX-512.

#ifdef __x86_64__
#include "kernels/vector/amx_tiles.h"
#include "kernels/vector/avx512_prelude.h"

namespace moehub::amx {

namespace without_tiles = avx512;

#include "kernels/vector/avx512_operations.inc"

#include "kernels/vector/tile_kernels.inc"

}  // namespace moehub::amx
#endif
