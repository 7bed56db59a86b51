// The kernels of kArithmetic, for an instruction set with tiles.

constexpr bool kWide = kArithmetic == Arithmetic::kWide;
constexpr Ranges kRanges = ranges_of(kArithmetic);

// clang-format off
#include "kernels/vector/ranges.inc"
#include "kernels/vector/block_sums.inc"
#include "kernels/vector/block_products.inc"
#include "kernels/vector/quantizing.inc"
#include "kernels/vector/attention_steps.inc"
#include "kernels/vector/block_softmax.inc"
// clang-format on

void multiply_without_tiles(const Product& product, const uint8_t* upcoming) {
  without_tiles::kernels(kArithmetic).multiply(product, upcoming);
}

void attend(std::span<const Attention> attentions, int32_t* scratch) {
  attend_by_the_quicker(attend_by_blocks<TileDots>, kArithmetic, attentions, scratch);
}

Kernels with_tiles() {
  Kernels table = without_tiles::kernels(kArithmetic);
  table.stage = stage_by_blocks<TileMultiplier>;
  table.multiply = multiply_by_blocks<TileMultiplier, multiply_without_tiles>;
  table.attend = attend;
  return table;
}
