#pragma once

// The commands by which a group replaces another. Each edits the cluster file once the cluster is ready for
// that, and can be run again after it has ended or been killed. They return the nodes that come or go,
// workers first.

#include <vector>

#include "admin/cluster_client.h"
#include "plan/cluster_config.h"

namespace moehub {

enum class Removal : uint8_t {
  kWorkers,
  kWholeGroup,     // once it holds no stream
  kLosingStreams,  // the whole group, whatever streams it has saved
};

// `make_design` is given the cluster's settings, and returns a settled cluster of its own.
Result<std::vector<NodeConfig>> add_groups(
    const std::string& path, const std::function<Result<ClusterConfig>(const Settings&)>& make_design);

Result<> switch_groups(const std::vector<GroupId>& from, const std::vector<GroupId>& to,
                       const std::string& path, const ClusterClient& cluster, Micros timeout);

// The groups stay closed if it gives up.
Result<std::vector<NodeConfig>> remove_groups(std::vector<GroupId> groups, Removal removal,
                                              const std::string& path, const ClusterClient& cluster,
                                              Micros timeout);

}  // namespace moehub
