#pragma once

#include <map>
#include <vector>

#include <fmt/core.h>

#include "plan/cluster_config.h"

namespace moehub {

// For rehearsing a large loss on one machine. 0 means none.
struct PretendPlaces {
  uint32_t sites = 0;
  uint32_t racks = 0;  // in each site
};

// Deals each group's coordinators out in turn, and likewise its workers.
inline void spread_over(const PretendPlaces& places, std::vector<NodeConfig>& nodes) {
  std::map<std::pair<GroupId, Role>, uint32_t> dealt;
  for (NodeConfig& node : nodes) {
    // The first worker shares the second coordinator's machine.
    uint32_t turn = node.group + dealt[{node.group, node.role}]++ + (node.role == Role::kWorker);
    if (places.sites > 0) {
      node.site = fmt::format("site{}", turn % places.sites);
      turn /= places.sites;
    }
    if (places.racks > 0)
      node.machine = fmt::format("{}{}rack{}", node.site, node.site.empty() ? "" : "/", turn % places.racks);
  }
}

}  // namespace moehub
