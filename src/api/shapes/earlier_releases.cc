#include "api/shapes/earlier_releases.h"

#include <limits>

#include <nlohmann/json.hpp>

#include "text/request_fields.h"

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

}  // namespace

std::vector<json> as_earlier_releases_read(const json& body, Shape shape) {
  std::vector<json> bodies;
  if (const json patch = differences_in_0_6(body, shape); !patch.empty())
    bodies.emplace_back(body).merge_patch(patch);
  return bodies;
}

}  // namespace moehub
