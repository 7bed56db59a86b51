// The kernels of version 4.

// clang-format off
#include "kernels/vector/whole_row_blocks.inc"
#include "kernels/vector/whole_row_quantizing.inc"
#include "kernels/vector/whole_row_softmax.inc"
#include "kernels/vector/whole_row_steps.inc"
#include "kernels/vector/whole_row_products.inc"
// clang-format on

constexpr Kernels kKernels = [] {
  Kernels table = wide_arithmetic::kKernels;
  table.compact = compact;
  table.expand = expand;
  table.quantize_attended = quantize_attended;
  table.normalize = normalize;
  table.quantize_gated = quantize_attended;
  table.swiglu = swiglu_within_limits;
  table.restore_scales = [](uint32_t, QuantizedRow) {};
  table.stage = stage_whole_rows<Multiplier>;
  table.multiply = multiply_whole_rows<Multiplier>;
  table.normalize_heads = normalize_heads;
  table.make_cache_row = make_cache_row;
  table.attend = attend_by_chunks<VectorDots>;
  table.fold_chunks = fold_chunks;
  table.route = route;
  return table;
}();
