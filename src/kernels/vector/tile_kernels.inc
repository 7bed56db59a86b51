// Builds the kernels that gain from the including namespace's Tiles. The rest are those of `without_tiles`.

namespace {
// clang-format off
#include "kernels/vector/lanes.inc"
#include "kernels/vector/panels.inc"
#include "kernels/vector/quad_multiplier.inc"
#include "kernels/vector/tile_multiplier.inc"
#include "kernels/vector/row_check.inc"
#include "kernels/vector/attention_sheets.inc"
#include "kernels/vector/tile_dots.inc"
// clang-format on
using FineWeights = LookedUpWeights;

namespace narrow_arithmetic {
constexpr Arithmetic kArithmetic = Arithmetic::kNarrow;
#include "kernels/vector/tile_table.inc"
}  // namespace narrow_arithmetic

namespace wide_arithmetic {
constexpr Arithmetic kArithmetic = Arithmetic::kWide;
#include "kernels/vector/tile_table.inc"  // NOLINT(readability-duplicate-include)

namespace whole_row_arithmetic {
// clang-format off
#include "kernels/vector/whole_row_blocks.inc"
#include "kernels/vector/whole_row_products.inc"
#include "kernels/vector/whole_row_softmax.inc"
// clang-format on

// Vectors can read rows that are staged for tiles.
void multiply(const Product& product, const uint8_t* upcoming) {
  if (TileMultiplier::beats_quads(product.matrix.inputs, product.row_count))
    return multiply_whole_rows<TileMultiplier>(product, upcoming);
  without_tiles::kernels(Arithmetic::kWholeRow).multiply(product, upcoming);
}

Kernels with_tiles() {
  Kernels table = without_tiles::kernels(Arithmetic::kWholeRow);
  table.stage = stage_whole_rows<TileMultiplier>;
  table.multiply = multiply;
  table.attend = attend_by_chunks<TileDots>;
  return table;
}
}  // namespace whole_row_arithmetic
}  // namespace wide_arithmetic
}  // namespace

const Kernels& kernels(Arithmetic arithmetic) {
  static const Kernels narrow = narrow_arithmetic::with_tiles();
  static const Kernels wide = wide_arithmetic::with_tiles();
  static const Kernels whole_rows = wide_arithmetic::whole_row_arithmetic::with_tiles();
  if (arithmetic == Arithmetic::kWholeRow) return whole_rows;
  return arithmetic == Arithmetic::kWide ? wide : narrow;
}
