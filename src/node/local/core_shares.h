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

// With one busy copy of each span, a fifth of the cores are left for lanes, coordinators and clients.
inline size_t threads_for_each_span(size_t cores, size_t spans) { return cores * 4 / 5 / spans; }

// A worker's `--span-cores`. Other threads may run anywhere: confined to the rest, they wait for each other
// while a span's cores are idle. Empty if the cores are too few, or the workers differ in threads or group.
inline std::span<const unsigned> cores_for_spans(std::span<const NodeConfig> nodes, size_t spans,
                                                 std::span<const unsigned> cores) {
  const NodeConfig& first = *std::ranges::find(nodes, Role::kWorker, &NodeConfig::role);
  const bool alike = std::ranges::all_of(nodes, [&](const NodeConfig& node) {
    return node.role != Role::kWorker || (node.threads == first.threads && node.group == first.group);
  });
  return cores.first(alike && first.threads * spans < cores.size() ? first.threads * spans : 0);
}

}  // namespace moehub
