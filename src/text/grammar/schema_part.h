#pragma once

// Reads the parts of a JSON schema. A malformed one throws a GrammarError that names its place.

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <type_traits>
#include <vector>

#include "text/grammar/sketch.h"
#include "text/jinja/values.h"

namespace moehub::json_schema {

// Of references and alternatives, with no bracket between them.
constexpr int kMaxIndirections = 32;

enum Types : uint8_t {
  kNull = 1,
  kBoolean = 2,
  kWhole = 4,
  kFractional = 8,
  kString = 16,
  kArray = 32,
  kObject = 64,
  kAny = 127
};

// A part of the schema, and where it is.
struct Schema {
  jinja::Value value;
  std::string place = "#";

  // An absent part allows anything.
  Schema at(std::string_view key) const;
  bool is_given() const { return value.is_defined(); }
  [[noreturn]] void refuse(std::string_view complaint) const;
  template <typename Kind>
  const Kind& as(std::string_view kind) const {
    if (!value.is<Kind>()) refuse("must be " + std::string(kind));
    return *value.as<Kind>();
  }
  const std::string& text() const { return as<jinja::Text>("a string").text; }
  std::vector<Schema> items() const;
  std::optional<uint64_t> count(double least = 0) const;
  std::string decimal() const;
};

// Only a strict tool's schema has to be well formed.
template <typename Read>
std::invoke_result_t<Read> unless_malformed(const Read& read) {
  try {
    return read();
  } catch (const GrammarError&) {
    return {};
  }
}

// Those that a `type` names.
unsigned types_in(const Schema& names);
Types type_of(const jinja::Value& value);

// These spend the sketch's work, and write nothing in it.
Schema resolve(Sketch& sketch, const Schema& root, const Schema& reference);
// The types that `type`, the constants and the alternatives leave possible.
unsigned possible_types(Sketch& sketch, const Schema& root, const Schema& schema, int depth = 0);

}  // namespace moehub::json_schema
