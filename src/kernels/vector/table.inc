// The kernels of kArithmetic.

constexpr bool kWide = kArithmetic == Arithmetic::kWide;
constexpr Ranges kRanges = ranges_of(kArithmetic);

// clang-format off
#include "kernels/vector/ranges.inc"
#include "kernels/vector/quantizing.inc"
#include "kernels/vector/rowwise.inc"
#include "kernels/vector/block_sums.inc"
#include "kernels/vector/multiply.inc"
#include "kernels/vector/block_products.inc"
#include "kernels/vector/small_experts.inc"
#include "kernels/vector/attention_steps.inc"
#include "kernels/vector/panel_softmax.inc"
#include "kernels/vector/head_products.inc"
#include "kernels/vector/tile_fetcher.inc"
#include "kernels/vector/short_attention.inc"
#include "kernels/vector/plane_fetcher.inc"
#include "kernels/vector/long_attention.inc"
#include "kernels/vector/attention.inc"
#include "kernels/vector/selection.inc"
#include "kernels/vector/sampling.inc"
// clang-format on

constexpr Kernels kKernels{
    .compact = compact,
    .expand = expand,
    .quantize_attended = quantize_attended,
    .normalize = normalize,
    .quantize_gated = quantize_gated,
    .swiglu = swiglu,
    .restore_scales = restore_scales,
    .stage = stage_by_blocks<Multiplier>,
    .multiply = multiply_by_blocks<Multiplier, multiply_in_place>,
    .run_small_experts = run_small_experts,
    .normalize_heads = normalize_heads,
    .make_cache_row = make_cache_row,
    .attend = attend,
    .route = route,
    .add_weighted = add_weighted,
    .store_weighted = store_weighted,
    .store_partial = store_partial,
    .add_partial = add_partial,
    .sampling = kSamplingKernels,
};
