#pragma once

// From what a worker measures to advice on the cut.

#include <string>
#include <vector>

#include "admin/preflight.h"
#include "admin/soundings.h"
#include "model/config.h"

namespace moehub {

// For each thread, while all of a node's threads run the experts' kernel.
struct CoreRates {
  double bytes_per_us = 0;
  double multiply_adds_per_us = 0;
};

// Takes about a second, and up to 1 GiB of the node's memory.
CoreRates measure_cores(const NodeConfig& node, const ModelConfig& model);

// A warning, with the command that mends it, if another cut is clearly faster on machines like `worker`.
// `config` is settled.
Finding judge_cut(const ClusterConfig& config, const ModelConfig& model, const NodeConfig& worker,
                  const CoreRates& cores, const LinkRates& links);

}  // namespace moehub
