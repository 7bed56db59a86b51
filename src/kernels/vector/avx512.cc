// The kernels for AVX-512 with VNNI.

#ifdef __x86_64__
#include "kernels/vector/avx512_prelude.h"

namespace moehub::avx512 {

#include "kernels/vector/avx512_operations.inc"

namespace {
// clang-format off
#include "kernels/vector/lanes.inc"
#include "kernels/vector/panels.inc"
#include "kernels/vector/quad_inputs.inc"
#include "kernels/vector/quad_multiplier.inc"
#include "kernels/vector/look_up_multiplier.inc"
// clang-format on
using FineWeights = LookedUpWeights;
using ShortInputs = QuadInputs;
using Multiplier = LookUpMultiplier;
}  // namespace

#include "kernels/vector/every_arithmetic.inc"

}  // namespace moehub::avx512
#endif
