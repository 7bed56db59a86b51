#pragma once

// What the hosts have now.

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "admin/deploy/former_hosts.h"
#include "admin/deploy/goal.h"
#include "admin/deploy/remote.h"

namespace moehub::deploy {

class OurHosts;

constexpr const char* kGatewayUnit = "moehub-gateway";
constexpr std::string_view kNodeUnitPrefix = "moehub@";

// /etc/moehub at some time.
struct FolderState {
  std::map<std::string, std::string> hashes;  // by name
  std::optional<ClusterConfig> config;
};

// One that runs, or would at the next boot.
struct UnitState {
  bool runs = false;
  std::optional<std::string> replaced_version;  // of its program, if that is no longer the installed one
  FolderState started_with;
};

struct HostState {
  std::string destination;      // for ssh
  std::set<std::string> names;  // that the files have for it
  std::string machine;          // the same under any name
  std::string version;          // empty if moehub is not there
  std::string program_hash;     // empty unless the package is wholly installed
  bool has_gateway_options = false;
  bool is_operators_copy = false;           // its /etc/moehub is a folder that `moehub init` wrote
  std::map<std::string, ModelCopy> models;  // by folder, where there is a manifest
  FolderState folder;
  std::map<std::string, UnitState> units;
};

struct Survey {
  std::vector<HostState> hosts;
  std::map<std::string, std::string> missed;  // why, by host
  std::vector<std::string> warnings;
};

Result<HostState> parse_host_state(const std::string& said);

Survey survey_hosts(const Goal& goal, const std::set<std::string>& skipped, const Ssh& ssh);
// Asks the former hosts, and adds those that are still this cluster's to `survey`. Returns all that answered.
std::set<std::string> add_former_hosts(const Goal& goal, const FormerHosts& former, const OurHosts& ours,
                                       const std::set<std::string>& skipped, const Ssh& ssh, Survey& survey);

}  // namespace moehub::deploy
