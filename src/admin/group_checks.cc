#include "admin/group_checks.h"

#include <algorithm>
#include <set>

#include <fmt/ranges.h>

#include "protocol/closure.h"

namespace moehub {
namespace {

using nlohmann::json;

bool has(const auto& list, const auto& item) {
  return std::find(list.begin(), list.end(), item) != list.end();
}

std::vector<json> answers_in(const GroupReplies& replies) {
  std::vector<json> answers;
  for (const Result<json>& reply : replies) {
    if (reply) answers.push_back(*reply);
  }
  return answers;
}

std::vector<json> answers_in(const RepliesByGroup& groups) {
  std::vector<json> answers;
  for (const auto& [group, replies] : groups)
    std::ranges::move(answers_in(replies), std::back_inserter(answers));
  return answers;
}

bool serves_by_itself(const json& status) {
  return status.at("coverage").at("complete") == true && status.at("health").at("serving") == true;
}

// What that coordinator knows of a group. Null unless its cluster file lists it.
json row_of(GroupId group, const json& status) {
  for (const json& row : status.at("groups")) {
    if (row.at("group") == group && !row.at("coordinators").empty()) return row;
  }
  return {};
}

Result<> check_file_is_followed(const RepliesByGroup& statuses) {
  for (const json& status : answers_in(statuses)) {
    json readers = status.at("nodes");
    for (const json& gateway : status.value("gateways", json::array())) readers.push_back(gateway);
    for (const json& node : readers) {
      if (const json error = node.value("config_error", json()); error.is_string())
        return fail(
            fmt::format("{} ignores the cluster file: {}", node.value("name", ""), error.get<std::string>()));
    }
  }
  return {};
}

Result<> check_is_ready(GroupId group, const json& status) {
  const bool is_only_closed = status.at("coverage").at("complete") == true &&
                              status.at("health").value("reason", "") == kClosedInService;
  if (!serves_by_itself(status) && !is_only_closed)
    return fail(fmt::format("group {} does not serve with its own workers", group));
  int vouching_less_others = 0;
  std::vector<std::string> absent;
  for (const json& node : status.at("nodes")) {
    const std::string name = node.at("name");
    if (has(node.at("awaits_restart"), "model"))
      return fail(fmt::format("{} runs another model than the cluster file gives it; restart it", name));
    if (node.at("role") != "coordinator") continue;
    vouching_less_others += node.at("knows_every_stream") == true ? 1 : -1;
    if (node.at("state") == "down") absent.push_back("; start " + name);
  }
  if (vouching_less_others > 0) return {};
  return fail(
      fmt::format("group {} takes no keyed request or follow-up until its coordinators have caught up{}",
                  group, fmt::join(absent, "")));
}

bool any_has(const char* field, const json& value, const GroupReplies& closures) {
  return std::ranges::any_of(closures,
                             [&](const Result<json>& reply) { return reply && reply->at(field) == value; });
}

uint64_t highest(const std::string& pointer, const GroupReplies& closures) {
  uint64_t most = 0;
  for (const json& answer : answers_in(closures))
    most = std::max(most, answer.value(json::json_pointer(pointer), uint64_t{0}));
  return most;
}

}  // namespace

Result<json> status_of(GroupId group, const RepliesByGroup& statuses) {
  const GroupReplies& replies = statuses.at(group);
  const auto best = std::ranges::max_element(replies, {}, [](const Result<json>& status) {
    return status ? 1 + static_cast<int>(serves_by_itself(*status)) : 0;
  });
  if (!*best)
    return fail(fmt::format("group {}: no coordinator gave its status: {}", group, best->error().message));
  if ((*best)->at("group") != group)
    return fail(fmt::format("a coordinator of another group answered at an address of group {}", group));
  return *best;
}

Result<> check_can_take_over(const std::vector<GroupId>& from, const std::vector<GroupId>& to,
                             const RepliesByGroup& statuses) {
  if (Result<> followed = check_file_is_followed(statuses); !followed) return followed;
  for (const GroupId group : to) {
    if (Result<> ready = status_of(group, statuses).and_then(std::bind_front(check_is_ready, group)); !ready)
      return ready;
    for (const json& status : answers_in(statuses)) {
      // Their trouble may be the reason for the switch.
      if (has(from, status.at("group").get<GroupId>()) || status.at("health").at("serving") != true) continue;
      if (const json row = row_of(group, status); row.is_null() || row.at("state") == "silent")
        return fail(fmt::format("{} does not hear group {}", status.value("coordinator", ""), group));
    }
  }
  return {};
}

Result<> check_all_know_of_standby(const std::vector<GroupId>& groups, const RepliesByGroup& statuses) {
  for (const GroupId group : groups) {
    std::set<std::string> behind;
    for (const json& status : answers_in(statuses)) {
      if (const json row = row_of(group, status); !row.is_null() && row.at("standby") != true)
        behind.insert(status.value("coordinator", ""));
      for (const json& gateway : status.value("gateways", json::array())) {
        if (has(gateway.at("in_service"), group)) behind.insert("the gateway " + gateway.value("name", ""));
      }
    }
    if (behind.empty()) continue;
    return check_file_is_followed(statuses).and_then([&]() -> Result<> {
      return fail(fmt::format("the cluster file of {} still has group {} in service",
                              fmt::join(behind, " and "), group));
    });
  }
  return {};
}

Result<> check_computes_nothing(GroupId group, const RepliesByGroup& statuses) {
  for (const json& status : answers_in(statuses.at(group))) {
    if (const int streams = status.value("running_streams", 0) + status.value("waiting_streams", 0);
        streams > 0)
      return fail(fmt::format("group {} is computing {} streams", group, streams));
  }
  return {};
}

Result<bool> are_last_workers(GroupId group, const RepliesByGroup& statuses, const ClusterConfig& edited) {
  return status_of(group, statuses).and_then([&](const json& leaving) -> Result<bool> {
    Result<bool> verdict = true;
    for (const GroupId other : edited.groups()) {
      if (edited.workers(other).empty()) continue;
      const Result<json> status = status_of(other, statuses);
      if (status ? status->at("model_fingerprint") != leaving.at("model_fingerprint")
                 : edited.model_of(other) != edited.model_of(group))
        continue;
      if (status && serves_by_itself(*status)) return false;
      if (!edited.is_standby(other))
        verdict = fail(fmt::format(
            "group {} does not serve with its own workers, so it needs those of group {}", other, group));
    }
    return verdict;
  });
}

Result<> check_majority_answers(GroupId group, const GroupReplies& closures) {
  if (2 * answers_in(closures).size() > closures.size()) return {};
  const auto failed = std::ranges::find_if_not(closures, &Result<json>::has_value);
  return fail(fmt::format("no majority of group {} says what it holds: {}", group, failed->error().message));
}

Result<> check_is_closed(GroupId group, const GroupReplies& closures) {
  return check_majority_answers(group, closures).and_then([&]() -> Result<> {
    if (any_has("state", "open", closures) ||
        (any_has("state", "closed", closures) && any_has("state", "stopped", closures)))
      return fail(fmt::format("group {} has not closed yet", group));
    if (answers_in(closures).size() == closures.size() || any_has("binds_all", true, closures)) return {};
    return fail(
        fmt::format("for some seconds, an absent coordinator of group {} may still begin streams", group));
  });
}

Result<> check_is_open(GroupId group, const GroupReplies& closures) {
  if (any_has("state", "closed", closures) || any_has("state", "stopped", closures))
    return fail(fmt::format("group {} has not opened yet", group));
  return check_majority_answers(group, closures);
}

Result<> check_has_no_guests(GroupId group, const GroupReplies& closures) {
  const uint64_t guests = highest("/guests", closures);
  if (guests > 0) return fail(fmt::format("group {} is computing {} streams of other groups", group, guests));
  return {};
}

Result<> check_none_unfinished(GroupId group, const GroupReplies& closures, const json& models_status) {
  const uint64_t count =
      highest("/unfinished_streams/" + models_status.value("model_fingerprint", ""), closures);
  if (count == 0) return check_majority_answers(group, closures);
  return fail(fmt::format("group {} has {} unfinished streams of {}, which end within `deadline_s`", group,
                          count, models_status.value("model", "")));
}

Result<> check_none_half_begun(GroupId group, const GroupReplies& closures, const json& models_status) {
  const uint64_t count =
      highest("/half_begun_lists/" + models_status.value("model_fingerprint", ""), closures);
  if (count == 0) return {};
  return fail(fmt::format(
      "group {} has {} unfinished keyed lists of {}, which a retry can join within `retention_s`; "
      "--lose-streams gives them up",
      group, count, models_status.value("model", "")));
}

Result<> check_no_list_waits(const GroupReplies& closures, const RepliesByGroup& statuses,
                             const json& models_status) {
  std::vector<json> entrances = answers_in(closures);
  for (const json& status : answers_in(statuses)) {
    for (const json& gateway : status.value("gateways", json::array())) entrances.push_back(gateway);
  }
  for (const json& entrance : entrances) {
    if (has(entrance.value("models_of_lists", json::array()), models_status.at("model_fingerprint")))
      return fail(fmt::format("a request has yet to begin some of its choices with {}",
                              models_status.value("model", "")));
  }
  return {};
}

Result<> check_holds_no_streams(GroupId group, const GroupReplies& closures) {
  constexpr const char* kHowLong = "for up to `deadline_s` plus `retention_s`; --lose-streams gives them up";
  if (const uint64_t count = highest("/saved_streams", closures); count > 0)
    return fail(fmt::format("group {} keeps {} streams that can still be read, {}", group, count, kHowLong));
  size_t sure = 0;
  for (const json& answer : answers_in(closures)) {
    if (answer.at("bars_keys") == true)
      return fail(fmt::format("group {} keeps idempotency keys from running again, {}", group, kHowLong));
    sure += answer.at("bars_keys") == false;
  }
  if (2 * sure > closures.size()) return {};
  return fail(fmt::format("group {} may have streams that only an absent coordinator holds", group));
}

Result<> check_none_readable(GroupId group, const GroupReplies& closures, const json& models_status) {
  for (const json& answer : answers_in(closures)) {
    const json& kept = answer.at("kept_models");
    if (answer.at("saved_streams") > 0 &&
        (kept.is_null() || has(kept, models_status.at("model_fingerprint")))) {
      return fail(
          fmt::format("for their `retention_s`, group {} may keep streams that only {} can word; "
                      "--lose-streams gives them up",
                      group, models_status.value("model", "")));
    }
  }
  return check_majority_answers(group, closures);
}

Result<> check_usage_is_final(GroupId group, const GroupReplies& closures) {
  if (const uint64_t count = highest("/streams_in_use", closures); count > 0)
    return fail(fmt::format("group {} has {} streams in use", group, count));
  if (const uint64_t count = highest("/uncharged_choices", closures); count > 0)
    return fail(
        fmt::format("group {} has {} choices of lists that count only within `deadline_s`", group, count));
  return {};
}

}  // namespace moehub
