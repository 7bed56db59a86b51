// The kernels for any processor.

// Unrolled, this file takes GCC minutes (journal/quick-build.md).
#define MOEHUB_UNROLL
#include "kernels/vector/prelude.h"

namespace moehub::portable {

#include "kernels/vector/portable_operations.inc"

namespace {
// clang-format off
#include "kernels/vector/lanes.inc"
#include "kernels/vector/panels.inc"
#include "kernels/vector/quad_inputs.inc"
#include "kernels/vector/quad_multiplier.inc"
// clang-format on
using FineWeights = LookedUpWeights;
using ShortInputs = QuadInputs;
using Multiplier = QuadMultiplier;
}  // namespace

#include "kernels/vector/every_arithmetic.inc"

}  // namespace moehub::portable
