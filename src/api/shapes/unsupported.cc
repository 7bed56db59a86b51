#include "api/shapes/unsupported.h"

#include <algorithm>
#include <array>

#include <fmt/core.h>
#include <nlohmann/json.hpp>

namespace moehub {
namespace {

using nlohmann::json;

// Each table maps a field to the values, besides null, that change nothing.
const json& lacking_everywhere() {
  static const json table = json::parse(R"({
    "moderation": [{}], "n_predict": [-1], "max_new_tokens": [],
    "top_a": [0], "top_n_sigma": [-1, 0], "tfs_z": [1], "dry_multiplier": [0], "xtc_probability": [0],
    "dynatemp_range": [0], "no_repeat_ngram_size": [0], "logits_processors": [[]], "lora": [[]]})");
  return table;
}

const json& lacking_in(Shape shape) {
  static const std::array<json, 3> tables{
      json::parse("{}"), json::parse(R"({"modalities": [["text"]], "audio": [], "web_search_options": [],
                      "reasoning_effort": ["none"], "verbosity": ["medium"]})"),
      json::parse(R"({"text.format.type": ["text"],
                      "text.verbosity": ["medium"], "reasoning.effort": ["none"], "conversation": [], "prompt": [],
                      "context_management": [[]], "truncation": ["disabled", "auto"]})")};
  return tables.at(static_cast<size_t>(shape));
}

Parsed<> refuse_any_of(const json& table, const json& body) {
  for (const auto& [field, neutral] : table.items()) {
    const json* value = &body;
    for (size_t start = 0; value != nullptr && start <= field.size();) {
      const size_t end = std::min(field.find('.', start), field.size());
      value = find_field(*value, std::string_view(field).substr(start, end - start));
      start = end + 1;
    }
    if (value == nullptr || std::find(neutral.begin(), neutral.end(), *value) != neutral.end()) continue;
    return refuse_field(field, "unsupported_parameter",
                        neutral.empty() ? "is not supported on this route"
                                        : fmt::format("is not supported, except as {}", neutral[0].dump()));
  }
  return {};
}

}  // namespace

Parsed<> refuse_unsupported_in(Shape shape, const json& body) {
  return refuse_any_of(lacking_everywhere(), body).and_then([&] {
    return refuse_any_of(lacking_in(shape), body);
  });
}

}  // namespace moehub
