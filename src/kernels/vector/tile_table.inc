// The kernels of kArithmetic, for an instruction set with tiles.

constexpr bool kWide = kArithmetic == Arithmetic::kWide;
constexpr Ranges kRanges = ranges_of(kArithmetic);

// clang-format off
#include "kernels/vector/ranges.inc"
#include "kernels/vector/block_sums.inc"
#include "kernels/vector/block_products.inc"
// clang-format on

void multiply_without_tiles(const Product& product, const uint8_t* upcoming) {
  without_tiles::kernels(kArithmetic).multiply(product, upcoming);
}

Kernels with_tiles() {
  Kernels table = without_tiles::kernels(kArithmetic);
  table.stage = stage_by_blocks<TileMultiplier>;
  table.multiply = multiply_by_blocks<TileMultiplier, multiply_without_tiles>;
  return table;
}
