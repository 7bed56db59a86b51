#include "plan/config_changes.h"

#include <algorithm>
#include <array>

#include <xxhash.h>

#include "plan/config_keys.h"

namespace moehub {
namespace {

// Coordinators place parts by these, and the node itself never looks at them.
constexpr std::array kNodeKeysForOthers{"machine", "speed", "max_expert_share"};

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
  add_differing(cluster_keys(), at_start, edited, names);
  add_differing(setting_keys(), settings_in_force(at_start.settings, edited.settings), edited.settings,
                names);
  return names;
}

uint64_t digest_of(const Settings& settings) {
  // Defaults are left out, so that a version with one more setting still agrees.
  std::string text;
  for (const ConfigKey<Settings>& key : setting_keys()) {
    if (key.write(settings) != key.write(Settings())) text += key.name + "=" + key.write(settings) + "\n";
  }
  return XXH3_64bits(text.data(), text.size());
}

}  // namespace moehub
