// AMX's kernels on any processor, slowly.

#include "kernels/vector/plain_tiles.h"

#define MOEHUB_UNROLL
#include "kernels/vector/prelude.h"

namespace moehub::plain_tiles {

namespace without_tiles = portable;

#include "kernels/vector/portable_operations.inc"

#include "kernels/vector/tile_kernels.inc"

}  // namespace moehub::plain_tiles
