#pragma once

// A pool is the groups that have one model, cut and planned load. The planner sees one pool at a time.

#include <optional>

#include "model/config.h"
#include "plan/cluster_config.h"

namespace moehub {

// The pool of `group` as a cluster of its own, with no [[group]] or [[models]] tables and no group that lacks
// workers. So it may have no groups. With no `group` it is the top-level keys' pool, which has the spares.
ClusterConfig pool_of(const ClusterConfig& config, std::optional<GroupId> group);

// Writes a pool's model, cut and planned load wherever `config` has them for the pool's groups.
void save_pool(const ClusterConfig& pool, ClusterConfig& config);

// Gives the top level, and so the spares, the model and cut of `group`. Every group keeps its own.
void make_top_level(GroupId group, ClusterConfig& config);

// The first group with workers of each pool.
std::vector<GroupId> one_group_of_each_pool(const ClusterConfig& config);

// As settle_layout(), but a pool with no groups, which computes nothing, gets some cut too.
Result<Layout> settle_pool(ClusterConfig& pool, const ModelConfig& model);

// What `node` runs by: the whole cluster with its settled pool's cut and load, and only that pool's spares.
ClusterConfig as_run_by(const NodeConfig& node, const ClusterConfig& config, const ClusterConfig& settled);

}  // namespace moehub
