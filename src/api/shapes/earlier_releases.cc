#include "api/shapes/earlier_releases.h"

#include <limits>
#include <optional>

#include <nlohmann/json.hpp>

#include "text/request_parsing.h"

namespace moehub {
namespace {

using nlohmann::json;

// As a merge patch, in which null removes a field.
json differences_in_0_6(const json& body, Shape shape) {
  json patch = json::object();
  const auto ignore = [&](const char* field) {
    if (find_field(body, field) != nullptr) patch[field] = nullptr;
  };
  if (body.value("store", json()) == false) ignore("store");
  if (body.value("seed", json()) == -1) patch["seed"] = std::numeric_limits<uint64_t>::max();
  ignore("include");
  if (shape == Shape::kResponse) {
    for (const char* field : {"truncation", "max_tokens", "max_completion_tokens"}) ignore(field);
  } else {
    ignore("max_output_tokens");
  }
  return patch;
}

// Empty if it understood the same.
std::optional<json> as_0_7_read(const json& body, Shape shape) {
  std::optional<json> earlier;
  if (shape == Shape::kResponse && body.value("truncation", json()) == "auto" && !limits_answer(body))
    earlier = body;
  const auto copy = [&]() -> json& { return earlier ? *earlier : earlier.emplace(body); };
  for (const char* field : {"controls", "reasoning_effort", "reasoning", "text", "add_generation_prompt",
                            "continue_final_message"}) {
    if (find_field(body, field) != nullptr) copy().erase(field);
  }
  const char* list = shape == Shape::kChat ? "messages" : "input";
  const json* messages = find_field(body, list);
  for (size_t i = 0; messages != nullptr && messages->is_array() && i < messages->size(); ++i) {
    for (const char* detail : {"name", "reasoning_content", "reasoning", "thinking", "tool_calls"}) {
      if (find_field((*messages)[i], detail) != nullptr) copy()[list][i].erase(detail);
    }
  }
  return earlier;
}

}  // namespace

std::vector<json> as_earlier_releases_read(const json& body, Shape shape) {
  std::vector<json> bodies;
  const std::optional<json> in_0_7 = as_0_7_read(body, shape);
  if (in_0_7) bodies.push_back(*in_0_7);
  if (const json patch = differences_in_0_6(body, shape); !patch.empty())
    bodies.emplace_back(in_0_7.value_or(body)).merge_patch(patch);
  return bodies;
}

}  // namespace moehub
