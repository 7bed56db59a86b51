#pragma once

// What the network needs from the cluster file.

#include <filesystem>
#include <string>

#include "net/network.h"
#include "node/assembly.h"

namespace moehub {

Result<> write_new_secret(const std::string& path);
Result<std::string> read_secret(const std::string& path);
// Beside the cluster's secret, which a gateway's host need not have.
std::filesystem::path gateway_secret_file(const ClusterConfig& config);
// From the cluster's secret.
Result<std::string> derive_gateway_secret(const ClusterConfig& config);
// The group's coordinators by name, in one order whatever the file's.
std::string coordinator_list(const ClusterConfig& config, GroupId group);
Identity identity_of(const NodeSpec& spec);
Directory directory_of(const ClusterConfig& config);

}  // namespace moehub
