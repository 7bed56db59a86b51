// Builds every kernel in the including namespace from its vector operations, once for each arithmetic that has them.

namespace {
namespace narrow_arithmetic {
constexpr Arithmetic kArithmetic = Arithmetic::kNarrow;
#include "kernels/vector/table.inc"
}  // namespace narrow_arithmetic

namespace wide_arithmetic {
constexpr Arithmetic kArithmetic = Arithmetic::kWide;
#include "kernels/vector/table.inc"  // NOLINT(readability-duplicate-include)
}  // namespace wide_arithmetic
}  // namespace

const Kernels& kernels(Arithmetic arithmetic) {
  if (arithmetic == Arithmetic::kWholeRow) {
    static const Kernels whole_row = whole_row_kernels(wide_arithmetic::kKernels);
    return whole_row;
  }
  return arithmetic == Arithmetic::kWide ? wide_arithmetic::kKernels : narrow_arithmetic::kKernels;
}
