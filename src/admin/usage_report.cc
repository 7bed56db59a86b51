#include "admin/usage_report.h"

#include <algorithm>
#include <array>
#include <map>

#include <fmt/chrono.h>
#include <nlohmann/json.hpp>

#include "admin/text_table.h"

namespace moehub {
namespace {

using nlohmann::json;

constexpr std::array kCounts{"requests", "prompt_tokens", "completion_tokens"};

void add_counts(const json& counts, json& sum) {
  for (const auto& [name, count] : counts.items())
    sum[name] = (sum.contains(name) ? sum[name].get<uint64_t>() : 0) + count.get<uint64_t>();
}

TableRow row_of(const std::string& name, const json& counts) {
  TableRow row{name};
  for (const char* count : kCounts) row.push_back(counts.at(count).dump());
  return row;
}

// By each group's number and start. While a group still answers, what it has handed over is only a copy.
std::map<json, json> counts_among(const std::vector<json>& answers) {
  std::map<json, json> counts;
  const auto take_higher = [&](const json& one) {
    json& known = counts[{one.at("group"), one.at("since")}];
    known.update({{"group", one["group"]}, {"since", one["since"]}});
    json& keys = *known.emplace("keys", json::object()).first;
    for (const auto& [name, of_key] : one.at("keys").items()) {
      for (const auto& [counter, count] : of_key.items())
        keys[name][counter] = std::max(keys[name][counter], count);
    }
  };
  // One answer for each group, since its coordinators' first readings can differ in their start.
  std::map<int, const json*> earliest;
  for (const json& answer : answers) {
    if (!answer.contains("group")) continue;
    const json*& kept = earliest[answer["group"]];
    if (kept == nullptr || answer.at("since") < kept->at("since")) kept = &answer;
  }
  for (const auto& [group, answer] : earliest) {
    take_higher(*answer);
    std::ranges::for_each(answer->value("removed_groups", json::array()), take_higher);
  }
  return counts;
}

json missing_among(const std::vector<json>& answers) {
  std::map<int, bool> has_answered;
  std::vector<std::string> failures;
  for (const json& answer : answers) {
    if (!answer.contains("group")) {
      failures.push_back(answer.value("error", "a coordinator runs an older version"));
      continue;
    }
    for (const json& group : answer.at("groups")) has_answered.try_emplace(group);
    has_answered[answer["group"]] = true;
  }
  json missing = json::array();
  for (const auto& [group, answered] : has_answered) {
    if (!answered) missing.push_back(fmt::format("no coordinator of group {} gave its counts", group));
  }
  if (has_answered.empty() || !missing.empty()) std::ranges::copy(failures, std::back_inserter(missing));
  return missing;
}

}  // namespace

json sum_usage(const std::vector<json>& answers) {
  json sum{{"since", nullptr}, {"keys", json::object()}, {"missing", missing_among(answers)}};
  for (const char* name : kCounts) sum["total"][name] = 0;
  for (const auto& [identity, group] : counts_among(answers)) {
    if (sum["since"].is_null() || group["since"] < sum["since"]) sum["since"] = group["since"];
    for (const auto& [name, counts] : group["keys"].items()) {
      add_counts(counts, sum["keys"][name]);
      add_counts(counts, sum["total"]);
    }
  }
  return sum;
}

Result<> hand_over_usage(const std::vector<GroupId>& leaving, const ClusterClient& cluster) {
  // One answer from each group that leaves, or from each that stays.
  const auto post = [&](const json& body, bool to_leaving) {
    return cluster.post_to_every_group("/admin/usage", body, "")
        .and_then([&](const auto& groups) -> Result<std::vector<json>> {
          std::vector<json> answers;
          for (const auto& [group, replies] : groups) {
            if ((std::ranges::count(leaving, group) > 0) != to_leaving) continue;
            const auto reply = std::ranges::find_if(replies, &Result<json>::has_value);
            if (reply == replies.end()) {
              return fail(fmt::format("group {} cannot {} usage counts: {}", group,
                                      to_leaving ? "give" : "take over", replies.at(0).error().message));
            }
            answers.push_back(**reply);
          }
          return answers;
        });
  };
  return post(json::array(), true).and_then([&](const std::vector<json>& answers) {
    json removed = json::array();
    for (const auto& [identity, group] : counts_among(answers)) removed.push_back(group);
    return post(removed, false).map([](const auto&) {});
  });
}

std::string describe_usage(const json& usage) {
  if (usage.at("since").is_null()) return "";
  const json& keys = usage.at("keys");
  std::vector<std::string> names;
  for (const auto& entry : keys.items()) names.push_back(entry.key());
  std::ranges::stable_sort(names, std::greater(), [&](const std::string& name) {
    return keys[name].value("completion_tokens", 0.0);
  });
  std::vector<TableRow> rows{{"KEY", "REQUESTS", "PROMPT TOKENS", "COMPLETION TOKENS"}};
  for (const std::string& name : names) rows.push_back(row_of(name, keys[name]));
  rows.push_back(row_of("(all)", usage.at("total")));
  return fmt::format("Since {:%F %T} UTC:\n{}", fmt::gmtime(usage["since"].get<std::time_t>()),
                     format_table(rows));
}

}  // namespace moehub
