#pragma once

#include <string>

#include "plan/cluster_config.h"

namespace moehub {

inline NodeConfig& add_node(ClusterConfig& config, const std::string& name, Role role, GroupId group = 0) {
  const auto port = static_cast<uint16_t>(7000 + 2 * config.nodes.size());
  return config.nodes.emplace_back(NodeConfig{.name = name,
                                              .role = role,
                                              .group = group,
                                              .link = {.port = port},
                                              .api = {.port = static_cast<uint16_t>(port + 1)},
                                              .data_dir = "/data/" + name});
}

// Coordinators c0 to c2, and workers from w0.
inline ClusterConfig cluster_of(uint32_t workers, Share share = {}) {
  ClusterConfig config{.model = "/model", .secret_file = "/secret", .rtt_ms = 0.3};
  for (uint32_t i = 0; i < 3; ++i) add_node(config, "c" + std::to_string(i), Role::kCoordinator);
  for (uint32_t i = 0; i < workers; ++i) {
    add_node(config, "w" + std::to_string(i), Role::kWorker).max_expert_share = share;
  }
  return config;
}

inline NodeConfig& node_named(ClusterConfig& config, const std::string& name) {
  return config.nodes[config.find(name) - config.nodes.data()];
}

}  // namespace moehub
