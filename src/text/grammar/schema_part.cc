#include "text/grammar/schema_part.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>
#include <utility>

#include <fmt/core.h>
#include <boost/algorithm/string/replace.hpp>
#include <boost/algorithm/string/split.hpp>

#include "base/percent_escapes.h"
#include "text/jinja/conversions.h"

namespace moehub::json_schema {

using jinja::Dictionary;
using jinja::List;
using jinja::Text;
using jinja::Value;

Schema Schema::at(std::string_view key) const {
  return {value.field(key), fmt::format("{}/{:.64}", place, key)};
}

void Schema::refuse(std::string_view complaint) const {
  throw GrammarError(fmt::format("cannot be enforced: {} {}", place, complaint));
}

std::vector<Schema> Schema::items() const {
  std::vector<Schema> items;
  if (!is_given()) return items;
  for (const Value& item : as<List>("a list").items)
    items.push_back({item, fmt::format("{}/{}", place, items.size())});
  return items;
}

std::optional<uint64_t> Schema::count(double least) const {
  if (!is_given()) return {};
  const double number = value.is<int64_t>() || value.is<double>() ? value.number() : -1;
  if (number < least || number != std::trunc(number) || number > 1e15)
    refuse(fmt::format("must be a whole number from {} to 10^15", least));
  return static_cast<uint64_t>(number);
}

std::string Schema::decimal() const {
  if (value.is<int64_t>() || value.is<jinja::LargeInteger>()) return jinja::to_json(value);
  std::array<char, 400> digits{};
  const auto spelt = [&](std::chars_format format) {
    return std::string(digits.data(),
                       std::to_chars(digits.begin(), digits.end(), as<double>("a number"), format).ptr);
  };
  std::string exact = spelt(std::chars_format::fixed);
  if (std::abs(as<double>("a number")) <= 1e20) return exact;
  // Only a number with an exponent comes near it. Both are read as doubles, so 1e100 must equal itself.
  std::string shortest = spelt(std::chars_format::scientific);
  const size_t letter = shortest.find('e');
  const size_t length = std::stoul(shortest.substr(letter + 1)) + (shortest[0] == '-' ? 2 : 1);
  std::erase(shortest.erase(letter), '.');
  shortest.resize(length, '0');
  return shortest;
}

unsigned types_in(const Schema& names) {
  static constexpr std::array<std::string_view, 7> kTypeNames{"null",   "boolean", "integer", "number",
                                                              "string", "array",   "object"};
  if (!names.is_given()) return kAny;
  if (names.value.is<List>() && std::cmp_greater(length_of(names.value), 2 * kTypeNames.size()))
    names.refuse("repeats its types");
  unsigned types = 0;
  for (const Schema& name : names.value.is<List>() ? names.items() : std::vector{names}) {
    const auto* known = std::ranges::find(kTypeNames, name.text());
    if (known == kTypeNames.end()) name.refuse("is not a type of JSON's");
    types |= 1U << (known - kTypeNames.begin());
  }
  return (types & kFractional) != 0 ? types | kWhole : types;
}

Types type_of(const Value& value) {
  if (value.is_none()) return kNull;
  if (value.is<bool>()) return kBoolean;
  if (value.is<double>() && value.number() != std::trunc(value.number())) return kFractional;
  return value.is<Text>() ? kString : value.is<List>() ? kArray : value.is<Dictionary>() ? kObject : kWhole;
}

Schema resolve(Sketch& sketch, const Schema& root, const Schema& reference) {
  std::vector<std::string> steps;
  sketch.spend(reference.text().size());
  boost::split(steps, reference.text(), [](char byte) { return byte == '/'; });
  if (steps[0] != "#") reference.refuse("must point into this schema, as #/$defs/NAME does");
  Schema found = root;
  for (std::string& step : std::span(steps).subspan(1)) {
    if (found.value.is<List>() || found.value.is<Dictionary>()) sketch.spend(2 * length_of(found.value));
    // A reference is a URI, but not every generator escapes it.
    if (!found.value.field(step).is_defined()) step = without_percent_escapes(step);
    boost::replace_all(step, "~1", "/");
    boost::replace_all(step, "~0", "~");
    size_t index = SIZE_MAX;
    std::from_chars(step.data(), step.data() + step.size(), index);
    const List* list = found.value.as<List>();
    Schema next = found.at(step);
    if (list != nullptr && index < list->items.size()) next.value = list->items[index];
    if (!next.is_given()) reference.refuse("points to nothing");
    found = std::move(next);
  }
  return found;
}

unsigned possible_types(Sketch& sketch, const Schema& root, const Schema& schema, int depth) {
  if (!schema.value.is<Dictionary>()) return schema.value.is<bool>() && !is_true(schema.value) ? 0 : kAny;
  if (depth > kMaxIndirections) schema.refuse("nests too deeply");
  sketch.spend(64 + 8 * length_of(schema.value) + schema.place.size());
  unsigned types = types_in(schema.at("type"));
  if (const Schema constant = schema.at("const"); constant.is_given()) types &= type_of(constant.value);
  if (const Schema reference = schema.at("$ref"); reference.is_given())
    types &= possible_types(sketch, root, unless_malformed([&] { return resolve(sketch, root, reference); }),
                            depth + 1);
  for (const std::string_view keyword : {"enum", "anyOf", "oneOf", "allOf"}) {
    if (!schema.value.field(keyword).is<List>()) continue;
    unsigned of_some = 0;
    for (const Schema& option : schema.at(keyword).items()) {
      sketch.spend(16 + option.place.size() / 16);
      const unsigned of_option = keyword == "enum" ? unsigned{type_of(option.value)}
                                                   : possible_types(sketch, root, option, depth + 1);
      of_some |= of_option;
      if (keyword == "allOf") types &= of_option;
    }
    types &= of_some;
  }
  return types;
}

}  // namespace moehub::json_schema
