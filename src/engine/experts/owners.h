#pragma once

// Which holders compute each expert of a layer. Pure.

#include <cstdint>
#include <span>
#include <vector>

#include "protocol/experts.h"

namespace moehub {

// The most holders that share one expert's rows.
constexpr uint32_t kMostOwners = 3;
// A bit for each of an expert's first holders.
using OwnerSet = uint8_t;
constexpr uint32_t kOwnerSlots = 8;

struct ServerLoad {
  ExpertCosts costs;
  uint32_t late_ns = 0;  // other work keeps it from beginning when the others do
};

struct ExpertDemand {
  double rows = 0;                    // as many as are expected
  std::span<const uint32_t> holders;  // indexes of servers
};

// For each expert its owners, as positions in its `holders`, such that the last server finishes early. An
// expert has several only if one could not finish its rows in time, since each of them has to read it.
std::vector<OwnerSet> share_experts(std::span<const ExpertDemand> experts,
                                    std::span<const ServerLoad> servers);

}  // namespace moehub
