#pragma once

// From a cluster file and a model's shape to the cut. Pure and deterministic, so all nodes agree.

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "model/config.h"
#include "plan/cluster_config.h"
#include "plan/layout.h"
#include "plan/part_needs.h"
#include "plan/placement.h"

namespace moehub {

// Fills in what `config.cut` leaves open, and settings.hub_lanes if it is 0, and checks that every group has
// room for min_copies of every part; the error gives the shortfall in bytes. Every node calls it at start.
// Write the config back afterwards, so that editing the list of workers cannot change the cut.
Result<Layout> settle_layout(ClusterConfig& config, const ModelConfig& model);

// As settle_layout, for a file that leaves nothing of the cut open, but whether or not the copies fit.
std::optional<Layout> settle_fixed_layout(ClusterConfig& config, const ModelConfig& model);

uint32_t most_spans(const ModelConfig& model);
// `cut` leaves nothing open.
Layout make_layout(const Cut& cut, const ModelConfig& model);

// Where a group's parts go when all its workers start empty, or the shortfall.
Result<std::vector<WorkerSeat>> place_group(const ClusterConfig& config, GroupId group,
                                            const ModelConfig& model, const Layout& layout);

// How many times better the cut of `to` should be, judged as settle_layout() judges: by the gap between a
// stream's tokens in the first group. Both cuts must fit.
double planned_gain(const ClusterConfig& from, const ClusterConfig& to, const ModelConfig& model);

// A cap for workers that stand in for small machines: 10/48 of the experts in whole layers, or as much more
// as a group of `workers` needs to hold two copies.
Share stand_in_expert_share(const ModelConfig& model, uint32_t workers);

}  // namespace moehub
