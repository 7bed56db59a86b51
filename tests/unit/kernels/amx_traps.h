#pragma once

#include <vector>

#include "kernels/isa.h"

namespace moehub {

// The supported ones. With AVX-512 they include AMX in any case: a signal handler then carries out the
// instructions that the processor refuses, so that the very code which would run on AMX is tested.
std::vector<Isa> testable_isas();

}  // namespace moehub
