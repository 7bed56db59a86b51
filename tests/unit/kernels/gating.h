#pragma once

#include <algorithm>

#include "kernels/kernels.h"
#include "kernels/rows.h"

namespace moehub {

// Of rows that have all their gates and then all their ups. They are first put in a packed matrix's order.
inline void swiglu_and_quantize(const Kernels& kernel, RowsView gate_up, uint32_t width, const Gating& gating,
                                const QuantizedRow* out) {
  const uint32_t run = gates_in_a_run(2 * width);
  Rows<int32_t> rows;
  rows.reshape(gate_up.count, 2 * size_t{width});
  for (size_t row = 0; row < gate_up.count; ++row) {
    for (size_t first = 0; first < width; first += run) {
      std::copy_n(gate_up[row] + first, run, rows[row] + 2 * first);
      std::copy_n(gate_up[row] + width + first, run, rows[row] + 2 * first + run);
    }
  }
  kernel.swiglu(rows.view(0, gate_up.count), width, run, gating, rows[0], rows.width());
  kernel.quantize_gated(rows.view(0, gate_up.count), width, out);
}

}  // namespace moehub
