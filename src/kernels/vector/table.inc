// Builds kKernels in the including namespace from its vector operations.

namespace {
// clang-format off
#include "kernels/vector/lanes.inc"
#include "kernels/vector/rowwise.inc"
#include "kernels/vector/multiply.inc"
#include "kernels/vector/attention.inc"
#include "kernels/vector/selection.inc"
// clang-format on
}  // namespace

extern const Kernels kKernels;
constinit const Kernels kKernels{
    .compact = compact,
    .expand = expand,
    .quantize = quantize,
    .normalize = normalize,
    .swiglu = swiglu,
    .restore_scales = restore_scales,
    .multiply = multiply,
    .make_cache_row = make_cache_row,
    .attend = attend,
    .route = route,
    .add_weighted = add_weighted,
    .store_weighted = store_weighted,
    .store_partial = store_partial,
    .add_partial = add_partial,
    .sample = sample,
};
