#pragma once

#include <vector>

#include "admin/cluster_client.h"

namespace moehub {

// Has the other groups save that these are no part of the cluster any more. Until then they are asked about
// keys and erasures, whatever the cluster file lists.
Result<> forget_groups(const std::vector<GroupId>& groups, const ClusterClient& cluster);

}  // namespace moehub
