#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace moehub {

// Every instruction set gives the same bits. kPlainTiles is AMX's code with its tiles in plain loops, for
// tests.
enum class Isa : uint8_t { kPlainTiles, kPortable, kAvx2, kAvx512, kAmx };

// "plain_tiles", "portable", "avx2", "avx512" or "amx".
std::string_view isa_name(Isa isa);
// What this processor can run, slowest first.
std::vector<Isa> supported_isas();
bool is_amd_processor();
// The one that the environment variable MOEHUB_ISA names, or else the default: see choose_isa().
Result<Isa> configured_isa();
// The configured one (the default if MOEHUB_ISA is wrong), until force_isa() is called.
Isa active_isa();
// For the whole process, between products: weights and caches have one layout. `isa` must be supported.
void force_isa(Isa isa);

}  // namespace moehub
