#pragma once

// From a cluster file and a model's shape to the cut. Pure and deterministic, so all nodes agree.

#include <cstdint>

#include "base/result.h"
#include "model/config.h"
#include "plan/cluster_config.h"
#include "plan/layout.h"

namespace moehub {

// Fills in what `config.cut` leaves open, and settings.hub_lanes if it is 0, and checks that every group has
// room for min_copies of every part; the error gives the shortfall in bytes. Every node calls it at start.
// Write the config back afterwards, so that editing the list of workers cannot change the cut.
Result<Layout> settle_layout(ClusterConfig& config, const ModelConfig& model);

// `cut` leaves nothing open.
Layout make_layout(const Cut& cut, const ModelConfig& model);

// A cap for workers that stand in for small machines: 10/48 of the experts in whole layers, or as much more
// as a group of `workers` needs to hold two copies.
Share stand_in_expert_share(const ModelConfig& model, uint32_t workers);

}  // namespace moehub
