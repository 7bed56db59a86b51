#pragma once

// Keeps nodes within the memory that a container or a machine really has.

#include "model/config.h"
#include "plan/cluster_config.h"

namespace moehub {

// The `memory` that a node may go by under its control group's limit. Fails if that is too little to be of
// use.
Result<uint64_t> memory_within(uint64_t limit, const NodeConfig& node, const ModelConfig& model,
                               const Layout& layout, const Settings& settings);

struct MemoryNeed {
  uint64_t at_rest = 0;  // the processes and their weights
  uint64_t caches = 0;   // of the planned streams
};

// Of a pool's nodes together, where all run on one machine. Its cut is settled.
MemoryNeed memory_need_of(const ClusterConfig& pool, const ModelConfig& model);

}  // namespace moehub
