#pragma once

// What the network needs from the cluster file.

#include <string>

#include "net/network.h"
#include "node/assembly.h"

namespace moehub {

Result<> write_new_secret(const std::string& path);
Result<std::string> read_secret(const std::string& path);
// The group's coordinators by name, in one order whatever the file's.
std::string coordinator_list(const ClusterConfig& config, GroupId group);
Identity identity_of(const NodeSpec& spec);
Directory directory_of(const ClusterConfig& config);

}  // namespace moehub
