#pragma once

// What a change of groups must wait for. Each check fails with the reason.

#include <map>
#include <vector>

#include <nlohmann/json.hpp>

#include "plan/cluster_config.h"

namespace moehub {

// An answer or a failure from each coordinator of one group.
using GroupReplies = std::vector<Result<nlohmann::json>>;
using RepliesByGroup = std::map<GroupId, GroupReplies>;

// These take the answers to GET /status.

// If possible, that of a coordinator which serves with the group's own workers.
Result<nlohmann::json> status_of(GroupId group, const RepliesByGroup& statuses);
// Only the groups of `to` need to run.
Result<> check_can_take_over(const std::vector<GroupId>& from, const std::vector<GroupId>& to,
                             const RepliesByGroup& statuses);
Result<> check_all_know_of_standby(const std::vector<GroupId>& groups, const RepliesByGroup& statuses);
Result<> check_computes_nothing(GroupId group, const RepliesByGroup& statuses);
// Whether no group of `edited` is left to compute that group's model. Fails while those that are do not
// serve.
Result<bool> are_last_workers(GroupId group, const RepliesByGroup& statuses, const ClusterConfig& edited);

// These take one group's answers to POST /admin/closure.

// Once this holds, no stream begins there that the answers leave out.
Result<> check_is_closed(GroupId group, const GroupReplies& closures);
Result<> check_is_open(GroupId group, const GroupReplies& closures);
Result<> check_majority_answers(GroupId group, const GroupReplies& closures);
Result<> check_has_no_guests(GroupId group, const GroupReplies& closures);
// Those whose readers have left are computed nowhere, but may yet be resumed.
Result<> check_none_unfinished(GroupId group, const GroupReplies& closures,
                               const nlohmann::json& models_status);
// Their clients have been charged, and only that model can compute the other choices.
Result<> check_none_half_begun(GroupId group, const GroupReplies& closures,
                               const nlohmann::json& models_status);
// At that group's coordinators, or at any gateway.
Result<> check_no_list_waits(const GroupReplies& closures, const RepliesByGroup& statuses,
                             const nlohmann::json& models_status);
Result<> check_holds_no_streams(GroupId group, const GroupReplies& closures);
Result<> check_none_readable(GroupId group, const GroupReplies& closures,
                             const nlohmann::json& models_status);
Result<> check_usage_is_final(GroupId group, const GroupReplies& closures);

}  // namespace moehub
