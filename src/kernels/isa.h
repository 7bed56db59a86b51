#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace moehub {

// Every instruction set gives the same bits.
enum class Isa : uint8_t { kPortable, kAvx2, kAvx512 };

// "portable", "avx2" or "avx512".
std::string_view isa_name(Isa isa);
// What this processor can run, slowest first.
std::vector<Isa> supported_isas();
// The one that the environment variable MOEHUB_ISA names, or else the fastest.
Result<Isa> configured_isa();
// The configured one (the fastest if MOEHUB_ISA is wrong), until force_isa() is called.
Isa active_isa();
// For the whole process, at any time: weights and caches have one layout. `isa` must be supported.
void force_isa(Isa isa);

}  // namespace moehub
