#include "admin/usage_report.h"

#include <algorithm>
#include <array>
#include <map>
#include <ranges>

#include <fmt/chrono.h>
#include <nlohmann/json.hpp>

#include "admin/text_table.h"

namespace moehub {
namespace {

using nlohmann::json;

constexpr std::array kCounts{"requests", "prompt_tokens", "completion_tokens"};
// Far below the default of `max_body_kib`.
constexpr size_t kPieceBytes = 32 << 10;

void add_counts(const json& counts, json& sum) {
  for (const auto& [name, count] : counts.items())
    sum[name] = (sum.contains(name) ? sum[name].get<uint64_t>() : 0) + count.get<uint64_t>();
}

TableRow row_of(const std::string& name, const json& counts) {
  TableRow row{name};
  for (const char* count : kCounts) row.push_back(counts.at(count).dump());
  return row;
}

bool are_zero(const json& counts) {
  return std::all_of(counts.begin(), counts.end(), [](const json& count) { return count == 0; });
}

// A group may hold only some of what was handed over at a removal, so each removal begins a count of its own.
std::vector<json> counts_between_removals(const json& answer) {
  std::vector<json> parts;
  json rest{{"group", answer.at("group")}, {"since", answer.at("since")}, {"keys", answer.at("keys")}};
  json taken = json::object();
  const auto count_in = [](const json& keys, const std::string& name, const std::string& counter) {
    return keys.contains(name) ? keys[name].value(counter, uint64_t{0}) : 0;
  };
  for (const json& removal : answer.value("before_removals", json::array())) {
    json part = rest;
    for (const auto& [name, counts] : part["keys"].items()) {
      for (const auto& [counter, count] : counts.items()) {
        const uint64_t left = count;
        const uint64_t earlier = count_in(taken, name, counter);
        const uint64_t own = std::clamp(count_in(removal.at("keys"), name, counter), earlier, earlier + left);
        taken[name][counter] = own;
        count = own - earlier;
        rest["keys"][name][counter] = left - (own - earlier);
      }
    }
    parts.push_back(std::move(part));
    rest["since"] = removal.at("removed");
  }
  parts.push_back(std::move(rest));
  std::erase_if(parts, [](const json& part) { return std::ranges::all_of(part["keys"], are_zero); });
  return parts.empty() ? std::vector{answer} : parts;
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
  // One answer for each group, since its coordinators' first readings can differ in their starts.
  const auto order_of = [](const json& answer) {
    return std::pair(-std::ssize(answer.value("before_removals", json::array())), answer.at("since"));
  };
  std::map<int, const json*> earliest;
  for (const json& answer : answers) {
    if (!answer.contains("group")) continue;
    const json*& kept = earliest[answer["group"]];
    if (kept == nullptr || order_of(answer) < order_of(*kept)) kept = &answer;
    std::ranges::for_each(answer.value("removed_groups", json::array()), take_higher);
  }
  for (const auto& [group, answer] : earliest)
    std::ranges::for_each(counts_between_removals(*answer), take_higher);
  return counts;
}

json missing_among(const std::vector<json>& answers) {
  std::map<int, bool> has_answered;
  std::vector<std::string> failures;
  for (const json& answer : answers) {
    if (!answer.contains("group")) {
      failures.push_back(answer.value("error", "an answer has no counts"));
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

// The answers of those of the group's coordinators that gave one.
Result<std::vector<json>> post_usage(GroupId group, const json& removed, const ClusterClient& cluster) {
  const std::vector<Result<json>> replies = cluster.post_to_group(group, "/admin/usage", removed);
  std::vector<json> answers;
  for (const Result<json>& reply : replies) {
    if (reply) answers.push_back(*reply);
  }
  if (!answers.empty()) return answers;
  return fail(fmt::format("group {} cannot {} usage counts: {}", group,
                          removed.empty() ? "give" : "take over", replies.at(0).error().message));
}

Result<std::map<json, json>> counts_of(const std::vector<GroupId>& groups, const ClusterClient& cluster) {
  std::vector<json> answers;
  for (const GroupId group : groups) {
    const Result<std::vector<json>> given = post_usage(group, json::array(), cluster);
    if (!given) return tl::unexpected(given.error());
    std::ranges::copy(*given, std::back_inserter(answers));
  }
  return counts_among(answers);
}

Result<> give(const std::vector<json>& pieces, const std::vector<GroupId>& heirs,
              const ClusterClient& cluster) {
  for (const GroupId heir : heirs) {
    for (const json& piece : pieces) {
      if (const auto taken = post_usage(heir, piece, cluster); !taken) return tl::unexpected(taken.error());
    }
  }
  return {};
}

// As far as the coordinators that answer know.
std::map<json, json> removed_counts(const ClusterClient& cluster) {
  const std::vector<json> answers = cluster.ask_every_coordinator("/usage").value_or(std::vector<json>());
  std::map<json, json> all = counts_among(answers);
  std::map<json, json> removed;
  for (const json& answer : answers) {
    for (const json& one : answer.value("removed_groups", json::array()))
      removed.insert(all.extract(json{one.at("group"), one.at("since")}));
  }
  return removed;
}

}  // namespace

std::vector<json> pieces_to_hand_over(const std::map<json, json>& counts) {
  std::vector<json> pieces;
  size_t bytes = kPieceBytes;
  for (const json& group : counts | std::views::values) {
    json* keys = nullptr;
    for (const auto& [name, of_key] : group.at("keys").items()) {
      // One row stays, to show that the group was removed.
      if (keys != nullptr && are_zero(of_key)) continue;
      if (bytes >= kPieceBytes) {
        pieces.emplace_back();
        bytes = 0;
      }
      if (keys == nullptr || bytes == 0) {
        pieces.back().push_back({{"group", group.at("group")}, {"since", group.at("since")}});
        keys = &pieces.back().back()["keys"];
      }
      (*keys)[name] = of_key;
      bytes += name.size() + of_key.dump().size();
    }
  }
  return pieces;
}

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

Result<> hand_over_usage(const std::vector<GroupId>& leaving, const std::vector<GroupId>& heirs,
                         const ClusterClient& cluster) {
  return counts_of(leaving, cluster).and_then([&](const std::map<json, json>& counts) {
    return give(pieces_to_hand_over(counts), heirs, cluster)
        .and_then([&] { return counts_of(leaving, cluster); })
        .and_then([&](const std::map<json, json>& later) -> Result<> {
          if (later != counts) return fail("the usage counts have changed since they were handed over");
          return {};
        });
  });
}

Result<> pass_on_removed_usage(const std::vector<GroupId>& heirs, const ClusterClient& cluster) {
  return give(pieces_to_hand_over(removed_counts(cluster)), heirs, cluster);
}

bool has_handed_over_usage(GroupId group, const ClusterClient& cluster) {
  return std::ranges::any_of(removed_counts(cluster),
                             [group](const auto& one) { return one.second.at("group") == group; });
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
