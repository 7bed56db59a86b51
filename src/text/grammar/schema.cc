#include "text/grammar/schema.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>
#include <deque>
#include <map>
#include <set>

#include <fmt/core.h>
#include <boost/algorithm/string/replace.hpp>
#include <boost/algorithm/string/split.hpp>

#include "text/grammar/scalars.h"
#include "text/jinja/conversions.h"

namespace moehub {
namespace {

using jinja::Dictionary;
using jinja::List;
using jinja::Text;
using jinja::Value;
using State = Sketch::State;
using Names = std::set<std::string_view>;

// Of references and alternatives, with no bracket between them.
constexpr int kMaxIndirections = 32;

constexpr std::array<std::string_view, 7> kTypeNames{"null",   "boolean", "integer", "number",
                                                     "string", "array",   "object"};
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

// Each of these stands for the whole value, so only `type` may be beside it.
const Names kChoices{"$ref", "anyOf", "allOf", "enum", "const"};
const Names kRules{"properties",
                   "required",
                   "additionalProperties",
                   "propertyNames",
                   "items",
                   "prefixItems",
                   "minItems",
                   "maxItems",
                   "pattern",
                   "minLength",
                   "maxLength",
                   "minimum",
                   "maximum",
                   "exclusiveMinimum",
                   "exclusiveMaximum",
                   "multipleOf"};
// Any keyword that is in none of the three says nothing about what is valid.
const Names kUnsupported{"oneOf",
                         "not",
                         "if",
                         "dependencies",
                         "dependentRequired",
                         "dependentSchemas",
                         "patternProperties",
                         "minProperties",
                         "maxProperties",
                         "unevaluatedProperties",
                         "contains",
                         "uniqueItems",
                         "additionalItems",
                         "unevaluatedItems",
                         "$dynamicRef",
                         "$recursiveRef"};

// Trained models like to indent, and write worse if they cannot. Without a limit one might never stop.
State add_line_break(Sketch& sketch, State from) {
  constexpr int kDeepestIndent = 16;
  const State to = sketch.add_state();
  sketch.skip(from, to);
  for (int spaces = 0; spaces <= kDeepestIndent; ++spaces)
    sketch.skip(from = sketch.text(from, spaces == 0 ? "\n" : " "), to);
  return to;
}

// A part of the schema, and where it is.
struct Schema {
  Value value;
  std::string place;

  // An absent part allows anything.
  Schema at(std::string_view key) const { return {value.field(key), fmt::format("{}/{:.64}", place, key)}; }
  bool is_given() const { return value.is_defined(); }
  [[noreturn]] void refuse(std::string_view complaint) const {
    throw GrammarError(fmt::format("cannot be enforced: {} {}", place, complaint));
  }
  template <typename Kind>
  const Kind& as(std::string_view kind) const {
    if (!value.is<Kind>()) refuse(fmt::format("must be {}", kind));
    return *value.as<Kind>();
  }
  const std::string& text() const { return as<Text>("a string").text; }
  std::vector<Schema> items() const {
    std::vector<Schema> items;
    if (!is_given()) return items;
    for (const Value& item : as<List>("a list").items)
      items.push_back({item, fmt::format("{}/{}", place, items.size())});
    return items;
  }
  std::optional<uint64_t> count(double least = 0) const {
    if (!is_given()) return {};
    const double number = value.is<int64_t>() || value.is<double>() ? value.number() : -1;
    if (number < least || number != std::trunc(number) || number > 1e15)
      refuse(fmt::format("must be a whole number from {} to 10^15", least));
    return static_cast<uint64_t>(number);
  }
  std::string decimal() const {
    if (value.is<int64_t>() || value.is<jinja::LargeInteger>()) return jinja::to_json(value);
    std::array<char, 400> digits{};
    return {
        digits.data(),
        std::to_chars(digits.begin(), digits.end(), as<double>("a number"), std::chars_format::fixed).ptr};
  }
};

unsigned types_in(const Schema& names) {
  if (!names.is_given()) return kAny;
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

class SchemaWriter {
 public:
  SchemaWriter(Sketch& sketch, const Value& root) : sketch_(sketch), root_{root, "#"} {}

  void write(State from, unsigned types, State to) {
    add_value(from, root_, types, to);
    // What brackets enclose is written once, so a schema may refer to itself.
    for (; !unwritten_.empty(); unwritten_.pop_front()) {
      const auto& [schema, bracket, inside] = unwritten_.front();
      bracket == '{' ? add_members(schema, inside) : add_items(schema, inside);
    }
  }

 private:
  struct Unwritten {
    Schema schema;
    char bracket = 0;
    State inside = 0;
  };

  void add_value(State from, const Schema& schema, unsigned types, State to, int depth = 0) {
    if (depth > kMaxIndirections)
      schema.refuse("refers to itself with no object or array between, or nests too deeply");
    if (const bool* allows = schema.value.as<bool>(); allows != nullptr && !*allows) return;
    const std::string_view choice = check_keywords(schema);
    types &= types_in(schema.at("type"));
    if (choice.empty()) return add_by_type(from, schema, types, to);
    const Schema chosen = schema.at(choice);
    if (choice == "$ref") return add_value(from, resolve(chosen), types, to, depth + 1);
    const std::vector<Schema> options = choice == "const" ? std::vector{chosen} : chosen.items();
    if (choice == "allOf" && options.size() != 1) chosen.refuse("is supported only with one schema");
    for (const Schema& option : options) {
      sketch_.spend(16 + option.place.size() / 16);
      if (choice.ends_with("Of")) {
        add_value(from, option, types, to, depth + 1);
      } else if ((type_of(option.value) & types) != 0) {
        add_literal(from, option.value, to);
      }
    }
  }

  // Returns the one of kChoices that it has, if any.
  std::string_view check_keywords(const Schema& schema) {
    std::string_view choice;
    if (!schema.is_given() || schema.value.is<bool>()) return choice;
    const jinja::Fields& fields = schema.as<Dictionary>("a schema").fields;
    sketch_.spend(64 + 8 * fields.size() + schema.place.size());
    for (const auto& [keyword, value] : fields) {
      if (kUnsupported.contains(keyword) && (keyword != "uniqueItems" || is_true(value)))
        schema.at(keyword).refuse("is not supported");
      if (keyword == "$id" && schema.place != "#") schema.at(keyword).refuse("is supported only at the root");
      if (kChoices.contains(keyword)) choice = keyword;
    }
    for (const auto& [keyword, value] : fields) {
      if (choice.empty() || keyword == choice || (!kRules.contains(keyword) && !kChoices.contains(keyword)))
        continue;
      // Some generators write a constant both ways.
      const Value values = schema.value.field("enum");
      const bool repeats = (keyword == "enum" || keyword == "const") &&
                           (choice == "enum" || choice == "const") &&
                           to_json(values) == to_json(std::vector{schema.value.field("const")});
      if (!repeats) schema.at(keyword).refuse(fmt::format("is not supported beside `{}`", choice));
    }
    return choice;
  }

  Schema resolve(const Schema& reference) {
    std::vector<std::string> steps;
    sketch_.spend(reference.text().size());
    boost::split(steps, reference.text(), [](char byte) { return byte == '/'; });
    if (steps[0] != "#") reference.refuse("must point into this schema, as #/$defs/NAME does");
    Schema found = root_;
    for (std::string& step : std::span(steps).subspan(1)) {
      boost::replace_all(step, "~1", "/");
      boost::replace_all(step, "~0", "~");
      if (found.value.is<List>() || found.value.is<Dictionary>()) sketch_.spend(length_of(found.value));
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

  void add_by_type(State from, const Schema& schema, unsigned types, State to) {
    if ((types & kNull) != 0) sketch_.text(from, "null", to);
    if ((types & kBoolean) != 0) {
      for (const char* word : {"true", "false"}) sketch_.text(from, word, to);
    }
    if ((types & kWhole) != 0) add_number(sketch_, from, number_rules(schema, types), to);
    if ((types & kString) != 0) add_string_of(from, schema, to);
    if ((types & kArray) != 0) add_bracket(from, schema, '[', to);
    if ((types & kObject) != 0) add_bracket(from, schema, '{', to);
  }

  static NumberRules number_rules(const Schema& schema, unsigned types) {
    const std::optional<uint64_t> multiple_of = schema.at("multipleOf").count(1);
    NumberRules rules{(types & kFractional) == 0 || multiple_of, multiple_of.value_or(1)};
    for (const std::string_view keyword : {"minimum", "maximum", "exclusiveMinimum", "exclusiveMaximum"}) {
      if (const Schema bound = schema.at(keyword); bound.is_given())
        rules.bounds.push_back(
            {bound.decimal(), keyword.ends_with("aximum"), keyword.starts_with("exclusive")});
    }
    return rules;
  }

  static Pattern pattern_of(const Schema& schema) {
    const Schema pattern = schema.at("pattern");
    const Schema format = schema.at("format");
    if (!pattern.is_given()) {
      const std::string_view expression = format.is_given() ? expression_of_format(format.text()) : "^[^]*$";
      if (expression.empty()) format.refuse("is not a supported format");
      return Pattern::parse(expression);
    }
    const std::string& expression = pattern.text();
    try {
      return Pattern::parse(expression);
    } catch (const GrammarError& error) {
      pattern.refuse(error.what());
    }
  }

  void add_string_of(State from, const Schema& schema, State to) {
    if (const Schema pattern = schema.at("pattern"); pattern.is_given())
      sketch_.spend(16 * pattern.text().size());
    add_string(sketch_, from, pattern_of(schema),
               {schema.at("minLength").count().value_or(0), schema.at("maxLength").count()}, to);
  }

  void add_bracket(State from, const Schema& schema, char bracket, State to) {
    const auto [found, is_new] = insides_.try_emplace({schema.value.as<Dictionary>(), bracket});
    if (is_new) unwritten_.push_back({schema, bracket, found->second = sketch_.add_state()});
    sketch_.open(from, bracket, found->second, to);
  }

  State add_key(State from, const std::string& name) {
    return add_separator(sketch_, sketch_.text(from, jinja::to_json(name)), ":");
  }

  void add_literal(State from, const Value& value, State to) {
    const Dictionary* object = value.as<Dictionary>();
    if (object == nullptr && !value.is<List>()) return sketch_.text(from, jinja::to_json(value), to);
    const State inside = sketch_.add_state();
    State last = inside;
    for (size_t i = 0; std::cmp_less(i, length_of(value)); ++i) {
      State next = i == 0 ? inside : add_separator(sketch_, last, ",");
      if (object != nullptr) next = add_key(next, object->fields[i].first);
      last = sketch_.add_state();
      add_literal(next, object != nullptr ? object->fields[i].second : value.as<List>()->items[i], last);
    }
    sketch_.open(from, object != nullptr ? '{' : '[', inside, to);
    sketch_.close(last, object != nullptr ? '}' : ']', inside);
  }

  State add_comma(State from) {
    const State comma = sketch_.text(from, ",");
    const State to = add_line_break(sketch_, comma);
    sketch_.text(comma, " ", to);
    return to;
  }

  // Returns the state from which the bracket closes.
  State add_closing(char bracket, State inside) {
    const State from = sketch_.add_state();
    sketch_.close(add_line_break(sketch_, from), bracket, inside);
    return from;
  }

  void add_items(const Schema& schema, State inside) {
    const std::vector<Schema> first_items = schema.at("prefixItems").items();
    const Count size{schema.at("minItems").count().value_or(0), schema.at("maxItems").count()};
    const Schema others = schema.at("items");
    const State closing = add_closing(']', inside);
    State last = inside;
    for (uint64_t count = 0;; ++count) {
      if (count >= size.least) sketch_.skip(last, closing);
      if (count == size.most) return;
      const State item = sketch_.add_state();
      sketch_.skip(count == 0 ? add_line_break(sketch_, inside) : add_comma(last), item);
      last = sketch_.add_state();
      add_value(item, count < first_items.size() ? first_items[count] : others, kAny, last);
      if (size.most || count < first_items.size() || count + 1 < size.least) continue;
      sketch_.skip(add_comma(last), item);
      return sketch_.skip(last, closing);
    }
  }

  void add_members(const Schema& schema, State inside) {
    const Schema properties = schema.at("properties");
    const Schema others = schema.at("additionalProperties");
    std::vector<std::pair<std::string, Schema>> members;
    std::set<std::string> named;
    std::set<std::string> required;
    if (properties.is_given()) {
      for (const auto& [name, value] : properties.as<Dictionary>("an object").fields) {
        sketch_.spend(16 + properties.place.size());
        members.push_back({name, {value, fmt::format("{}/{:.64}", properties.place, name)}});
        named.insert(name);
      }
    }
    for (const Schema& name : schema.at("required").items()) {
      sketch_.spend(16 + name.place.size());
      required.insert(name.text());
      if (named.insert(name.text()).second) members.emplace_back(name.text(), others);
    }
    if (members.empty() && (others.is_given() || !properties.is_given()))
      return add_any_members(schema, inside);
    if (const Schema names = schema.at("propertyNames"); names.is_given())
      names.refuse("is not supported beside named properties");
    // Before each member there are two states: with none written yet, and with some.
    State none = add_line_break(sketch_, inside);
    State some = sketch_.add_state();
    for (const auto& [name, member] : members) {
      const State key = add_comma(some);
      sketch_.skip(none, key);
      const State earlier = std::exchange(some, sketch_.add_state());
      add_value(add_key(key, name), member, kAny, some);
      if (required.contains(name)) {
        none = sketch_.add_state();
      } else {
        sketch_.skip(earlier, some);
      }
    }
    sketch_.close(none, '}', inside);
    sketch_.skip(some, add_closing('}', inside));
  }

  void add_any_members(const Schema& schema, State inside) {
    const State key = sketch_.add_state();
    const State colon = sketch_.add_state();
    const State last = sketch_.add_state();
    add_value(key, schema.at("propertyNames"), kString, colon);
    add_value(add_separator(sketch_, colon, ":"), schema.at("additionalProperties"), kAny, last);
    for (const State before : {add_line_break(sketch_, inside), add_comma(last)}) sketch_.skip(before, key);
    const State closing = add_closing('}', inside);
    for (const State end : {inside, last}) sketch_.skip(end, closing);
  }

  Sketch& sketch_;
  const Schema root_;
  std::map<std::pair<const Dictionary*, char>, State> insides_;
  std::deque<Unwritten> unwritten_;
};

}  // namespace

void add_json(Sketch& sketch, State from, const Value& schema, State to) {
  SchemaWriter(sketch, schema).write(from, kAny, to);
}

void add_json_object(Sketch& sketch, State from, const Value& schema, State to) {
  SchemaWriter(sketch, schema).write(from, kObject, to);
}

State add_separator(Sketch& sketch, State from, std::string_view separator) {
  return sketch.optional_text(sketch.text(from, separator), " ");
}

}  // namespace moehub
