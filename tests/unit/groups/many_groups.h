#pragma once

#include <string>

#include "protocol/groups.h"
#include "support/cluster_configs.h"
#include "support/sim_network.h"

namespace moehub {

// Coordinators c0 to c2 are group 0's, c3 to c5 group 1's, and so on.
inline ClusterConfig groups_of_three(uint32_t groups) {
  ClusterConfig config;
  for (uint32_t i = 0; i < 3 * groups; ++i)
    add_node(config, "c" + std::to_string(i), Role::kCoordinator, i / 3);
  return config;
}

inline NodeId coordinator(uint32_t number) { return node_id_of("c" + std::to_string(number)); }

// Fresh news of a group with 10 workers.
inline GroupNews serving_group(GroupId group, uint32_t streams_each = 0) {
  GroupNews news{.group = group, .age = 0, .serving = true, .workers = 10, .speed = 1000};
  for (uint32_t i = 0; i < 3; ++i)
    news.coordinators.push_back({coordinator(3 * group + i), true, streams_each});
  return news;
}

}  // namespace moehub
