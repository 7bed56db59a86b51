#include "api/shapes/unsupported.h"

#include <array>

#include <nlohmann/json.hpp>

namespace moehub {
namespace {

using nlohmann::json;

// Some are another API's, and would be lost in this one.
const json& lacking_in(Shape shape) {
  static const std::array<json, 3> tables{
      json::parse(R"({"previous_response_id": []})"),
      json::parse(
          R"({"modalities": [["text"]], "audio": [], "web_search_options": [], "verbosity": ["medium"],
          "instructions": [""], "system": [""], "previous_response_id": [],
          "conversation": []})"),
      json::parse(R"({"text.verbosity": ["medium"], "verbosity": ["medium"],
          "conversation": [], "prompt": [], "context_management": [[]], "truncation": ["disabled", "auto"],
          "previous_input_messages": [[]], "system": [""]})")};
  return tables.at(static_cast<size_t>(shape));
}

}  // namespace

Parsed<> refuse_unsupported_in(Shape shape, const json& body) {
  return refuse_any_of(lacking_in(shape), body);
}

}  // namespace moehub
