#pragma once

// The edits of a cluster file by which a group replaces another, and what each must wait for. `statuses` are
// those of ClusterClient::group_statuses().

#include <vector>

#include <nlohmann/json_fwd.hpp>

#include "plan/cluster_config.h"

namespace moehub {

// Appends the groups of `design`, a settled cluster of its own, as standby groups with the next numbers and
// names.
Result<> add_standby_groups(const ClusterConfig& design, ClusterConfig& config);

// These three fail, and change nothing, until the cluster is ready for the edit.

// Puts `from` on standby and `to` in service. The names of a model that leaves service go to the first of
// `to`.
Result<> switch_groups(const std::vector<GroupId>& from, const std::vector<GroupId>& to,
                       const std::vector<nlohmann::json>& statuses, ClusterConfig& config);

// For standby groups. If the top level's model and cut are left without workers, their heirs take their
// place.
Result<> remove_workers(const std::vector<GroupId>& groups, const std::vector<nlohmann::json>& statuses,
                        ClusterConfig& config);

// For groups without workers. Their models go too, unless another group has them.
Result<> remove_coordinators(const std::vector<GroupId>& groups, const std::vector<nlohmann::json>& statuses,
                             ClusterConfig& config);

}  // namespace moehub
