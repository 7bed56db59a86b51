#pragma once

#include "api/options.h"
#include "node/descriptor_budget.h"

namespace moehub {

// For a coordinator, and for a gateway, which is in no cluster file and so brings its own `self`.
ApiOptions api_options(const ClusterConfig& config, const NodeConfig& self, const DescriptorBudget& budget);

}  // namespace moehub
