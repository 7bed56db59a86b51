// Builds the kernels that gain from the including namespace's Tiles. The rest are those of `without_tiles`.

namespace {
// clang-format off
#include "kernels/vector/lanes.inc"
#include "kernels/vector/panels.inc"
#include "kernels/vector/quad_multiplier.inc"
#include "kernels/vector/tile_multiplier.inc"
#include "kernels/vector/row_check.inc"
#include "kernels/vector/score_lanes.inc"
#include "kernels/vector/attention_sheets.inc"
#include "kernels/vector/tile_dots.inc"
// clang-format on
using FineWeights = LookedUpWeights;

// Tiles take a prompt's rows. Fewer queries than a tile holds, or a short context, are quicker with vectors.
MOEHUB_INLINE void attend_by_the_quicker(decltype(Kernels::attend) with_tiles, Arithmetic arithmetic,
                                         std::span<const Attention> attentions, int32_t* scratch) {
  constexpr uint32_t kLeastPositions = 100;
  const auto attend_with_vectors = without_tiles::kernels(arithmetic).attend;
  if (attentions.front().cache.shape.size < kBlockSize) return attend_with_vectors(attentions, scratch);
  size_t done = 0;
  for (size_t first = 0, count = 0; first < attentions.size(); first += count) {
    count = neighbours_in(attentions.subspan(first), SIZE_MAX);
    const Attention& last = attentions[first + count - 1];
    if (count * last.heads < kTile || last.last - last.first < kLeastPositions) continue;
    if (done < first) attend_with_vectors(attentions.subspan(done, first - done), scratch);
    with_tiles(attentions.subspan(first, count), scratch);
    done = first + count;
  }
  if (done < attentions.size()) attend_with_vectors(attentions.subspan(done), scratch);
}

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
  table.attend = [](std::span<const Attention> attentions, int32_t* scratch) {
    attend_by_the_quicker(attend_by_chunks<TileDots>, Arithmetic::kWholeRow, attentions, scratch);
  };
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
