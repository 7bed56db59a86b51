#include "api/shapes/attempt.h"

#include <algorithm>

#include <xxhash.h>
#include <nlohmann/json.hpp>

#include "api/shapes/presentation.h"
#include "text/response_format.h"

namespace moehub {
namespace {

using jinja::Value;

// What the names in an object are.
enum class NamesAre : uint8_t { kKeywords, kProperties, kDefinitions, kData, kRemarks };

uint64_t below(uint64_t path, std::string_view name) {
  return XXH3_64bits_withSeed(name.data(), name.size(), path);
}

uint64_t below(uint64_t path, uint64_t index) { return XXH3_64bits_withSeed(&index, sizeof index, ~path); }

NamesAre names_within(NamesAre outer, std::string_view name) {
  using enum NamesAre;
  if (outer == kProperties || outer == kDefinitions) return kKeywords;
  if (outer != kKeywords) return outer;
  if (name == "const" || name == "enum") return kData;
  if (name == "default" || name == "examples" || name == "example") return kRemarks;
  if (name == "$defs" || name == "definitions" || name == "schemas") return kDefinitions;
  return name == "properties" ? kProperties : kKeywords;
}

// A sum, so that the order of keywords is no part of it.
uint64_t sum_of_meanings(const Value& value, uint64_t path, NamesAre names) {
  uint64_t sum = value.is_none() && names == NamesAre::kData ? path : 0;
  uint64_t index = 0;
  if (const auto* list = value.as<jinja::List>()) {
    for (const Value& item : list->items) sum += sum_of_meanings(item, below(path, index++), names);
  } else if (const auto* object = value.as<jinja::Dictionary>()) {
    for (const auto& [name, field] : object->fields) {
      if (names == NamesAre::kProperties) sum += below(below(path, name), index++);
      sum += sum_of_meanings(field, below(path, name), names_within(names, name));
    }
  }
  return sum;
}

// The other digest has them rounded.
uint64_t sum_of_large_integers(const Value& value, uint64_t path) {
  if (const auto* number = value.as<jinja::LargeInteger>()) return below(path, number->digits);
  uint64_t sum = 0;
  if (const auto* list = value.as<jinja::List>()) {
    for (uint64_t i = 0; i < list->items.size(); ++i)
      sum += sum_of_large_integers(list->items[i], below(path, i));
  } else if (const auto* object = value.as<jinja::Dictionary>()) {
    for (const auto& [name, field] : object->fields) sum += sum_of_large_integers(field, below(path, name));
  }
  return sum;
}

bool is_strict(const Value& tool) {
  const Value members = tool.field("tools");
  if (const auto* list = members.as<jinja::List>();
      list != nullptr && are_equal(tool.field("type"), "namespace"))
    return std::ranges::any_of(list->items, is_strict);
  return is_true(tool.field("strict")) || is_true(tool.field("function").field("strict"));
}

}  // namespace

KeyedAttempt::Match KeyedAttempt::match(const Request& found) const {
  const std::optional<Presentation> presentation = Presentation::decode(found.presentation);
  if (presentation && presentation->schemas_digest != 0)
    return presentation->schemas_digest == schemas_digest ? Match::kOwn : Match::kOtherSchemas;
  // Up to 0.10.0 a request could only name the model itself.
  const std::optional<MadeWith> made_with = made_with_in(found.presentation);
  return model.empty() || !made_with || made_with->name == model ? Match::kOwn : Match::kMayBeOtherModels;
}

uint64_t digest_of_schemas(const nlohmann::json& body, std::string_view body_text) {
  const Value ordered = in_order(body, body_text);
  uint64_t sum = sum_of_meanings(ordered.field("response_format"), 1, NamesAre::kKeywords) +
                 sum_of_meanings(ordered.field("text").field("format"), 2, NamesAre::kKeywords) +
                 sum_of_large_integers(ordered, 3);
  const Value tools = ordered.field("tools");
  const Value choice = ordered.field("tool_choice");
  const auto* offered = tools.as<jinja::List>();
  if (offered != nullptr && !offered->items.empty() && !are_equal(choice, "none")) {
    const uint64_t path = below(0, are_equal(ordered.field("parallel_tool_calls"), false) ? "one" : "many");
    sum += path;
    for (uint64_t i = 0; i < offered->items.size(); ++i) {
      if (is_strict(offered->items[i]))
        sum += sum_of_meanings(offered->items[i], below(path, i), NamesAre::kKeywords);
    }
  }
  return std::max<uint64_t>(sum, 1);
}

}  // namespace moehub
