#include "admin/usage_report.h"

#include <algorithm>
#include <array>

#include <set>

#include <fmt/chrono.h>
#include <nlohmann/json.hpp>

#include "admin/text_table.h"

namespace moehub {
namespace {

using nlohmann::json;

constexpr std::array kCounts{"requests", "prompt_tokens", "completion_tokens"};

void add_counts(const json& counts, json& sum) {
  if (sum.is_null()) sum = json::object();
  for (const char* name : kCounts) sum[name] = sum.value(name, uint64_t{0}) + counts.value(name, uint64_t{0});
}

TableRow row_of(const std::string& name, const json& counts) {
  TableRow row{name};
  for (const char* count : kCounts) row.push_back(counts.at(count).dump());
  return row;
}

}  // namespace

json sum_usage(const std::vector<json>& answers) {
  json sum{{"since", nullptr}, {"keys", json::object()}, {"missing", json::array()}};
  add_counts(json::object(), sum["total"]);
  std::set<std::string> counted;
  for (const json& answer : answers) {
    if (answer.contains("error")) {
      sum["missing"].push_back(answer["error"]);
      continue;
    }
    if (answer.contains("coordinator") && !counted.insert(answer["coordinator"]).second) {
      sum["missing"].push_back(
          answer.value("coordinator", "") +
          " answered at another's address; give each coordinator an `api` that this host can reach");
      continue;
    }
    if (sum["since"].is_null() || answer.at("since") < sum["since"]) sum["since"] = answer.at("since");
    for (const auto& [name, counts] : answer.at("keys").items()) {
      add_counts(counts, sum["keys"][name]);
      add_counts(counts, sum["total"]);
    }
  }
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
