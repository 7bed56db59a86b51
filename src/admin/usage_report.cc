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

}  // namespace

json sum_usage(const std::vector<json>& answers) {
  std::map<int, const json*> by_group;
  std::vector<std::string> failures;
  for (const json& answer : answers) {
    if (!answer.contains("group")) {
      failures.push_back(answer.value("error", "a coordinator runs an older version"));
      continue;
    }
    for (const json& group : answer.at("groups")) by_group.try_emplace(group);
    by_group[answer["group"]] = &answer;
  }
  json sum{{"since", nullptr}, {"keys", json::object()}, {"missing", json::array()}};
  for (const char* name : kCounts) sum["total"][name] = 0;
  for (const auto& [group, answer] : by_group) {
    if (answer == nullptr) {
      sum["missing"].push_back(fmt::format("no coordinator of group {} gave its counts", group));
      continue;
    }
    if (sum["since"].is_null() || answer->at("since") < sum["since"]) sum["since"] = answer->at("since");
    for (const auto& [name, counts] : answer->at("keys").items()) {
      add_counts(counts, sum["keys"][name]);
      add_counts(counts, sum["total"]);
    }
  }
  if (by_group.empty() || !sum["missing"].empty())
    std::ranges::copy(failures, std::back_inserter(sum["missing"]));
  return sum;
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
