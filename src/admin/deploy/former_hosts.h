#pragma once

// Hosts that have left the cluster file, until a deploy has stopped their nodes and taken back their secrets.
// The other hosts' files soon stop naming them, so the operator's folder has a list.

#include <map>
#include <set>
#include <string>

#include "base/result.h"

namespace moehub::deploy {

constexpr const char* kFormerHostsFile = "former-hosts.txt";

struct FormerHost {
  std::set<std::string> secrets;  // marks of those that it may have, since the cluster's can change meanwhile
  bool is_given_up = false;       // its line begins with #
};
using FormerHosts = std::map<std::string, FormerHost>;

Result<FormerHosts> read_former_hosts(const std::string& cluster_file);
// Leaves the folder alone if it has that list already.
Result<> write_former_hosts(const std::string& cluster_file, const FormerHosts& former);

}  // namespace moehub::deploy
