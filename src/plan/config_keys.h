#pragma once

// The keys of the cluster file, each described once for reading, writing and overrides.

#include <functional>
#include <string>
#include <vector>

#include "base/toml.h"
#include "plan/cluster_config.h"

namespace moehub {

template <typename Owner>
struct ConfigKey {
  std::string name;
  std::string expected;  // completes "must be ..."
  std::function<bool(Owner&, const toml::node&)> read;
  std::function<std::string(const Owner&)> write;  // as TOML
};

const std::vector<ConfigKey<ClusterConfig>>& cluster_keys();
const std::vector<ConfigKey<Settings>>& setting_keys();
const std::vector<ConfigKey<NodeConfig>>& node_keys();
const std::vector<ConfigKey<GroupConfig>>& group_keys();
const std::vector<ConfigKey<ListedModel>>& model_keys();

}  // namespace moehub
