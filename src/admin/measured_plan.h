#pragma once

// From what the workers measure to advice on the cut.

#include <map>

#include "admin/preflight.h"
#include "admin/soundings.h"
#include "model/config.h"

namespace moehub {

// Takes a few seconds, and up to 1 GiB of the node's memory.
CoreRates measure_cores(const NodeConfig& node, const ModelConfig& model);

// A warning, with the command that mends it, if another cut is clearly faster on machines like the median of
// `workers`, which is not empty. `config` is settled, and comes from `cluster_file`.
Finding judge_cut(const ClusterConfig& config, const ModelConfig& model,
                  const std::map<NodeId, WorkerRates>& workers, const std::string& cluster_file,
                  const std::string& key_prefix = {});

}  // namespace moehub
