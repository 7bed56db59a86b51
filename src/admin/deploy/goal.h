#pragma once

// What the hosts should have, as read once from the operator's folder.

#include <array>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "plan/cluster_config.h"

namespace moehub::deploy {

constexpr const char* kClusterFileName = "cluster.toml";
constexpr const char* kClusterFileOnHosts = "/etc/moehub/cluster.toml";

using Release = std::array<uint32_t, 3>;
// All zeros if it is no version.
Release parse_release(const std::string& version);

struct Package {
  std::string contents;
  std::string version;
  std::string program_hash;
};

struct Goal {
  ClusterConfig config;                      // with paths as the hosts read them
  std::vector<std::string> gateways;         // [USER@]HOST
  std::map<std::string, std::string> files;  // contents, by their names in /etc/moehub
  std::optional<Package> package;
  // By folder: each model's files but its weights, if this machine has them. The manifest is last.
  std::map<std::string, std::vector<std::pair<std::string, std::string>>> models;
  // By group, and with none for the spares. It lacks those whose model is not on this machine.
  std::map<std::optional<GroupId>, bool> keeps_in_step;
  std::vector<std::string> warnings;

  // The cluster file is last, since nodes act on it at once.
  std::vector<std::string> files_for(bool has_node, bool serves_api) const;
  // Of those, the ones that a host must not keep without need.
  std::set<std::string> secrets() const;
};

// `package` is a .deb, or empty.
Result<Goal> read_goal(const std::string& cluster_file, const std::string& package);

}  // namespace moehub::deploy
