#pragma once

#include <vector>

#include "admin/cluster_client.h"

namespace moehub {

// Has the other groups save that these are no part of the cluster any more. Until then they are asked about
// keys and erasures, whatever the cluster file lists. A group is forgotten only once it has been silent
// until its streams have expired, unless undone erasures are accepted.
Result<> forget_groups(const std::vector<GroupId>& groups, const ClusterClient& cluster,
                       bool accepts_undone_erasures);

// New groups get the numbers after the file's last. One that took the number of a group that still counts
// would forget it without any wait. Passes if no coordinator answers.
Result<> check_next_numbers_are_free(const ClusterConfig& config, const ClusterClient& cluster);

}  // namespace moehub
