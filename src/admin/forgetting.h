#pragma once

#include <vector>

#include "admin/cluster_client.h"

namespace moehub {

// Has the other groups save that these are no part of the cluster any more. Until then they are asked about
// keys and erasures, whatever the cluster file lists. One that is silent is forgotten only once its
// streams have expired, unless undone erasures are accepted.
Result<> forget_groups(const std::vector<GroupId>& groups, const ClusterClient& cluster,
                       bool accepts_undone_erasures = false);

}  // namespace moehub
