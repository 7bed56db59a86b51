#pragma once

#include "kernels/kernels.h"

namespace moehub {

// The kernels of version 4 of the arithmetic: the wide ones for the steps that they share, and otherwise the
// plain loops of whole_row.h.
Kernels whole_row_kernels(const Kernels& wide);

}  // namespace moehub
