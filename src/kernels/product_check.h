#pragma once

#include "base/result.h"
#include "kernels/kernels.h"

namespace moehub {

// Whether their products equal the plain loops', on a shape that takes every path. It takes a millisecond or
// two.
bool multiplies_rightly(const Kernels& kernel, Arithmetic arithmetic);

// The same for every arithmetic, on `fastest` and on each slower instruction set of the processor's.
Result<> check_products(Isa fastest);

}  // namespace moehub
