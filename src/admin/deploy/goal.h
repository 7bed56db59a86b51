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

// A model folder on some machine.
struct ModelCopy {
  std::optional<uint64_t> fingerprint;  // none if it is damaged, which its nodes mend
  std::set<std::string> listed_weights;
  std::set<std::string> present_weights;
};

// From the contents of its config.json and manifest.json.
ModelCopy describe_copy(std::string_view config, std::string_view manifest);

struct ModelToSend {
  ModelCopy copy;
  std::vector<std::pair<std::string, std::string>> files;  // all but its weights. The manifest is last
};

struct Goal {
  ClusterConfig config;                      // with paths as the hosts read them
  std::vector<std::string> gateways;         // [USER@]HOST
  std::map<std::string, std::string> files;  // contents, by their names in /etc/moehub
  std::optional<Package> package;
  std::map<std::string, ModelToSend> models;  // by folder, those that this machine has
  std::vector<std::string> warnings;

  // The cluster file is last, since nodes act on it at once.
  std::vector<std::string> files_for(bool has_node, bool serves_api) const;
  // Of those, the ones that a host must not keep without need.
  std::set<std::string> secrets() const;
};

// `package` is a .deb, or empty.
Result<Goal> read_goal(const std::string& cluster_file, const std::string& package);

}  // namespace moehub::deploy
