#pragma once

#include <cstdint>
#include <string>

#include "base/result.h"
#include "plan/cluster_config.h"

namespace moehub {

// How a coordinator shares its limit on descriptors, so that clients can never take the store's or the
// links'.
struct DescriptorBudget {
  uint32_t connections = 0;
  bool cut = false;  // to fewer than max_connections
  std::string summary;
};

// Raises the process's limit as far as it may. Fails if that leaves next to nothing for clients.
Result<DescriptorBudget> budget_descriptors(const ClusterConfig& config, const NodeConfig& self);

}  // namespace moehub
