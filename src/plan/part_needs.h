#pragma once

// What the parts of a layout take of a node's `memory`.

#include <cstdint>
#include <vector>

#include "model/config.h"
#include "plan/cluster_config.h"
#include "plan/layout.h"
#include "plan/placement.h"

namespace moehub {

// Owners can even out a loss among three holders. More would only take memory and time to load.
constexpr uint32_t kMostCopiesInStep = 3;

// Each copy of a span has room for the caches of all the planned streams.
std::vector<PartNeed> part_needs(const Layout& layout, const ModelConfig& model, const Settings& settings);

// The same, unless that would keep some of the group's workers from running in step. Each then has room for
// its share.
std::vector<PartNeed> part_needs(const ClusterConfig& config, GroupId group, const ModelConfig& model,
                                 const Layout& layout);

// The weights and planned caches that each coordinator holds.
uint64_t coordinator_bytes(const Layout& layout, const ModelConfig& model, const Settings& settings);

// About the most that latent attention takes at a node that runs a span. Other buffers are not counted.
uint64_t scratch_bytes(const ModelConfig& model, uint32_t threads);
// What that leaves of a worker's `memory` for weights and caches.
uint64_t memory_for_parts(uint64_t memory, uint32_t threads, const ModelConfig& model);

}  // namespace moehub
