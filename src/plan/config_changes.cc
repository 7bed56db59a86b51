#include "plan/config_changes.h"

#include <algorithm>
#include <array>
#include <filesystem>

#include <xxhash.h>

#include "plan/config_keys.h"
#include "plan/pools.h"

namespace moehub {
namespace {

// Coordinators place parts by these, and the node itself never looks at them.
constexpr std::array kNodeKeysForOthers{"machine", "site", "speed", "max_expert_share"};

template <typename Owner>
void add_differing(const std::vector<ConfigKey<Owner>>& keys, const Owner& one, const Owner& other,
                   std::vector<std::string>& names) {
  for (const ConfigKey<Owner>& key : keys) {
    if (key.write(one) != key.write(other)) names.push_back(key.name);
  }
}

}  // namespace

Settings settings_in_force(const Settings& running, const Settings& edited) {
  Settings settings = running;
  settings.key_groups = edited.key_groups;
  settings.silence_timeout = edited.silence_timeout;
  settings.restore_after = edited.restore_after;
  settings.rebalance_interval = edited.rebalance_interval;
  return settings;
}

std::vector<std::string> keys_awaiting_restart(const ClusterConfig& at_start, const ClusterConfig& edited,
                                               std::string_view node) {
  std::vector<std::string> names;
  add_differing(node_keys(), *at_start.find(node), *edited.find(node), names);
  std::erase_if(names,
                [](const std::string& name) { return std::ranges::count(kNodeKeysForOthers, name) > 0; });
  const ClusterConfig before = pool_of(at_start, at_start.find(node)->own_group());
  const ClusterConfig after = pool_of(edited, edited.find(node)->own_group());
  add_differing(cluster_keys(), before, after, names);
  add_differing(setting_keys(), settings_in_force(before.settings, after.settings), after.settings, names);
  return names;
}

std::vector<std::string*> paths_of(ClusterConfig& config) {
  std::vector<std::string*> paths{&config.model,           &config.secret_file, &config.keys_file,
                                  &config.tls_certificate, &config.tls_key,     &config.tls_ca};
  for (NodeConfig& node : config.nodes) paths.push_back(&node.data_dir);
  for (ListedModel& model : config.models) paths.push_back(&model.path);
  for (GroupConfig& group : config.group_tables) paths.push_back(&group.model);
  return paths;
}

uint64_t digest_of(ClusterConfig config) {
  for (std::string* path : paths_of(config)) *path = std::filesystem::path(*path).filename();
  std::ranges::sort(config.nodes, {}, &NodeConfig::name);
  std::ranges::sort(config.group_tables, {}, &GroupConfig::number);
  // This leaves defaults out, so that a version with one more setting still agrees.
  const std::string text = format_cluster_config(config);
  return XXH3_64bits(text.data(), text.size());
}

}  // namespace moehub
