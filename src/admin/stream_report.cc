#include "admin/stream_report.h"

#include <algorithm>
#include <array>
#include <map>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "admin/text_table.h"

namespace moehub {
namespace {

using nlohmann::json;

// Only its driver sees a stream being computed, so the view that is later here wins.
constexpr std::array<std::string_view, 4> kStates{"queued", "parked", "prefill", "decoding"};

size_t rank_of(const json& stream) {
  return std::ranges::find(kStates, stream.at("state").get<std::string>()) - kStates.begin();
}

}  // namespace

json merge_stream_lists(const std::vector<json>& answers) {
  std::map<std::string, json> by_id;
  json errors = json::array();
  uint64_t left_out = 0;
  for (const json& answer : answers) {
    if (answer.contains("error")) {
      errors.push_back(answer["error"]);
      continue;
    }
    left_out = std::max<uint64_t>(left_out, answer.at("left_out"));
    for (json stream : answer.at("streams")) {
      stream["group"] = answer.at("group");
      stream["coordinator"] = stream.at("state") == "parked" ? json() : answer.at("coordinator");
      const auto [known, is_new] = by_id.try_emplace(stream.at("id"), stream);
      if (is_new) continue;
      json& merged = known->second;
      const json sums{{"readers", merged.value("readers", 0) + stream.value("readers", 0)},
                      {"tokens", std::max(merged.at("tokens"), stream.at("tokens"))}};
      if (rank_of(stream) > rank_of(merged)) merged = std::move(stream);
      merged.update(sums);
    }
  }
  std::vector<json> streams;
  streams.reserve(by_id.size());
  for (auto& [id, stream] : by_id) streams.push_back(std::move(stream));
  std::ranges::stable_sort(streams, std::greater(), [](const json& it) { return it.value("age_s", 0.0); });
  return {{"streams", streams}, {"left_out", left_out}, {"errors", errors}};
}

std::string describe_streams(const json& streams) {
  if (streams.empty()) return "No stream is running or waiting.\n";
  std::vector<TableRow> rows{{"ID", "KEY", "STATE", "AT", "AGE", "PROMPT", "TOKENS", "READERS", "KIND"}};
  std::array<size_t, kStates.size() + 1> counts{};
  for (const json& stream : streams) {
    ++counts.at(rank_of(stream));
    const json& coordinator = stream.at("coordinator");
    rows.push_back(
        {stream.at("id"), stream.at("key"), stream.at("state"),
         coordinator.is_null() ? "group " + stream.at("group").dump() : coordinator.get<std::string>(),
         fmt::format("{:.1f} s", stream.value("age_s", 0.0)), stream.at("prompt_tokens").dump(),
         fmt::format("{} of {}", stream.value("tokens", 0), stream.value("max_tokens", 0)),
         stream.at("readers").dump(),
         stream.value("tier", "") + (stream.at("background") == true ? ", background" : "")});
  }
  return format_table(rows) + fmt::format("{} decoding, {} in prefill, {} queued, {} parked\n", counts[3],
                                          counts[2], counts[0], counts[1]);
}

}  // namespace moehub
