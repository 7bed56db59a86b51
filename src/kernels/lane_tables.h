#pragma once

// Where the vector kernels look up how to arrange lanes. A table that is longer than a vector belongs here
// and not beside its kernel, so that check_tables() covers it.

#include <array>
#include <cstdint>

#include "kernels/layouts.h"

namespace moehub {

// For each set of eight lanes, the numbers of its members in order, and then zeros.
constexpr size_t kLanesInASet = 8;
using SetLanes = std::array<int8_t, kLanesInASet << kLanesInASet>;
extern const SetLanes kSetLanes;

// The slot that each byte of a tile belongs to: a run for its keys, one for its values and one for its
// exponents.
constexpr size_t kSlotRunBytes = size_t{kTile} * kTile;
using TileSlots = std::array<int8_t, 3 * kSlotRunBytes>;
extern const TileSlots kTileSlots;

}  // namespace moehub
