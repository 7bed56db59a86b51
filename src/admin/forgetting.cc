#include "admin/forgetting.h"

#include <algorithm>

#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include "plan/cluster_config.h"

namespace moehub {

// One group's word is enough, since gossip takes it to those that are away.
Result<> forget_groups(const std::vector<GroupId>& groups, const ClusterClient& cluster,
                       bool accepts_undone_erasures) {
  const auto check_any_saved = [&](const auto& answers) {
    Result<> outcome = fail("no other group is known");
    for (const auto& [group, replies] : answers) {
      for (const Result<nlohmann::json>& reply : replies) {
        if (!outcome && std::ranges::count(groups, group) == 0) outcome = reply.map([](const auto&) {});
      }
    }
    return outcome;
  };
  for (const GroupId group : groups) {
    const std::string path =
        fmt::format("/admin/groups/{}/forget?accept_undone_erasures={}", group, accepts_undone_erasures);
    Result<> saved =
        cluster.post_to_every_group(path, nlohmann::json::object(), "").and_then(check_any_saved);
    if (!saved) return saved;
  }
  return {};
}

Result<> check_next_numbers_are_free(const ClusterConfig& config, const ClusterClient& cluster) {
  const Result<nlohmann::json> status = cluster.status();
  if (!status) return {};
  const GroupId last = status->at("groups").back().at("group");
  if (last <= config.groups().back()) return {};
  return fail(
      fmt::format("the cluster has a group {0}, which this file lacks; give the file to every host, and if "
                  "that group is lost for good, run `moehub group forget {0}`",
                  last));
}

}  // namespace moehub
