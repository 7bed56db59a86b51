#pragma once

#include <algorithm>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "plan/cluster_config.h"

namespace moehub {

// Each node's `--cores` when all share one machine: a core for each worker's lane that nothing else uses,
// as it would have on a machine of its own, and the rest for all other threads. Left to the scheduler, lanes
// are interrupted and moved away from the weights in their caches. Empty if the cores are too few.
inline std::map<std::string, std::vector<unsigned>> share_cores(std::span<const NodeConfig> nodes,
                                                                std::span<const unsigned> cores) {
  const size_t workers = std::ranges::count(nodes, Role::kWorker, &NodeConfig::role);
  if (cores.size() < 2 * workers + 2) return {};
  std::map<std::string, std::vector<unsigned>> shares;
  size_t worker = 0;
  for (const NodeConfig& node : nodes) {
    std::vector<unsigned>& share = shares[node.name];
    if (node.role == Role::kWorker) share.push_back(cores[worker++]);
    share.insert(share.end(), cores.begin() + workers, cores.end());
  }
  return shares;
}

}  // namespace moehub
