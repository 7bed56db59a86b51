// Builds every kernel in the including namespace from its vector operations and its Multiplier.

namespace {
// clang-format off
#include "kernels/vector/row_check.inc"
#include "kernels/vector/score_lanes.inc"
#include "kernels/vector/attention_sheets.inc"
#include "kernels/vector/vector_dots.inc"
#include "kernels/vector/latent_attention.inc"
#include "kernels/vector/latent_ranks.inc"
// clang-format on

namespace narrow_arithmetic {
constexpr Arithmetic kArithmetic = Arithmetic::kNarrow;
#include "kernels/vector/table.inc"
}  // namespace narrow_arithmetic

namespace wide_arithmetic {
constexpr Arithmetic kArithmetic = Arithmetic::kWide;
#include "kernels/vector/table.inc"  // NOLINT(readability-duplicate-include)

// Within the wide one, whose ranges and some of whose steps it shares.
namespace whole_row_arithmetic {
#include "kernels/vector/whole_row_table.inc"
}  // namespace whole_row_arithmetic
}  // namespace wide_arithmetic
}  // namespace

const latent::ChunkKernels kLatentKernels{attend_to_latents, rank_chunk};

const Kernels& kernels(Arithmetic arithmetic) {
  if (arithmetic == Arithmetic::kWholeRow) return wide_arithmetic::whole_row_arithmetic::kKernels;
  return arithmetic == Arithmetic::kWide ? wide_arithmetic::kKernels : narrow_arithmetic::kKernels;
}
