#include "text/grammar/schema.h"

#include <algorithm>
#include <deque>
#include <map>
#include <set>
#include <tuple>

#include <fmt/core.h>

#include "text/grammar/formats.h"
#include "text/grammar/scalars.h"
#include "text/grammar/schema_part.h"
#include "text/jinja/conversions.h"

namespace moehub {
namespace {

using jinja::Dictionary;
using jinja::List;
using jinja::Text;
using jinja::Value;
using json_schema::Schema;
using enum json_schema::Types;
using State = Sketch::State;
using Names = std::set<std::string_view>;

constexpr uint64_t kLongestUnsharedString = 255;

// What a value may be, and how it is spelt.
struct ValueSlot {
  unsigned types = kAny;
  bool is_bare = false;             // a string has no quotes, and an object is pairs
  bool is_key = false;              // of a pair
  bool is_arguments = false;        // of a call
  const Schema* format = nullptr;   // its own, or that beside a choice that it is in
  std::optional<State> after_pair;  // if it is all of a pair's value
};

// Each of these stands for the whole value, so only `type` and `format` may be beside it.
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

// OpenAPI's, which say nothing about strings.
const Names kFormatsOfNumbers{"int32", "int64", "float", "double"};

// Trained models like to indent, and write worse if they cannot. Without a limit one might never stop.
State add_line_break(Sketch& sketch, State from) {
  constexpr int kDeepestIndent = 16;
  const State to = sketch.add_state();
  sketch.skip(from, to);
  for (int spaces = 0; spaces <= kDeepestIndent; ++spaces)
    sketch.skip(from = sketch.text(from, spaces == 0 ? "\n" : " "), to);
  return to;
}

class SchemaWriter {
 public:
  SchemaWriter(Sketch& sketch, const Value& root, const PairSyntax* pairs = nullptr)
      : sketch_(sketch), root_{root}, pairs_(pairs) {}

  void write(State from, unsigned types, State to) {
    add_value(from, root_, {.types = types, .is_bare = pairs_ != nullptr, .is_arguments = types == kObject},
              to);
    // What brackets enclose is written once, so a schema may refer to itself.
    for (; !unwritten_.empty(); unwritten_.pop_front()) {
      const auto& [schema, bracket, inside] = unwritten_.front();
      bracket == '{' ? add_members(schema, inside) : add_items(schema, inside);
    }
    for (const auto& [key, string] : long_strings_)
      naming_the_place(string.place, [&] { add_long_string(string); });
  }

 private:
  struct Member {
    std::string name;
    Schema schema;
    bool is_required = false;
  };
  struct Unwritten {
    Schema schema;
    char bracket = 0;
    State inside = 0;
  };
  struct StringUses {
    Pattern pattern;
    Count length;
    StringForm form;
    std::string place;
    std::vector<std::pair<State, State>> ends;
  };

  static void naming_the_place(const std::string& place, const auto& write) {
    try {
      write();
    } catch (const GrammarTooLarge& error) {
      throw GrammarError(fmt::format("{}; the room ran out at {}", error.what(), place));
    }
  }

  void add_value(State from, const Schema& schema, ValueSlot slot, State to, int depth = 0) {
    if (depth > json_schema::kMaxIndirections)
      schema.refuse("refers to itself with no object or array between, or nests too deeply");
    if (const bool* allows = schema.value.as<bool>(); allows != nullptr && !*allows) return;
    const std::string_view choice = check_keywords(schema);
    slot.types &= types_in(schema.at("type"));
    const Schema format = schema.at("format");
    if ((slot.types & kString) != 0 && format.is_given() && !kFormatsOfNumbers.contains(format.text())) {
      if (slot.format != nullptr && slot.format->text() != format.text())
        format.refuse(fmt::format("differs from {}", slot.format->place));
      slot.format = &format;
    }
    if (choice.empty()) return add_by_type(from, schema, slot, to);
    const Schema chosen = schema.at(choice);
    if (choice == "$ref") return add_value(from, resolve(sketch_, root_, chosen), slot, to, depth + 1);
    const std::vector<Schema> options = choice == "const" ? std::vector{chosen} : chosen.items();
    if (choice == "allOf" && options.size() != 1) chosen.refuse("is supported only with one schema");
    const std::optional<Pattern> of_constants = choice.ends_with("Of") ? std::nullopt : known_format(slot);
    unsigned earlier_types = 0;
    for (const Schema& option : options) {
      if (of_constants && option.value.is<Text>() && !of_constants->matches(option.text(), sketch_)) continue;
      sketch_.spend(16 + option.place.size() / 16);
      if (choice.ends_with("Of")) {
        add_value(from, option, slot, to, depth + 1);
        const unsigned types = types_in(option.at("type")) & slot.types & (kString | kArray | kObject);
        has_overlapping_options_ |= (earlier_types & types) != 0;
        earlier_types |= types;
      } else if ((json_schema::type_of(option.value) & slot.types) != 0) {
        add_constant(from, option, slot, to);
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
      const auto text_of = [&](std::string_view name) {
        std::string text = to_json(schema.value.field(name));
        sketch_.spend(text.size());
        return text;
      };
      const bool repeats = (keyword == "enum" || keyword == "const") &&
                           (choice == "enum" || choice == "const") &&
                           text_of("enum") == "[" + text_of("const") + "]";
      if (!repeats) schema.at(keyword).refuse(fmt::format("is not supported beside `{}`", choice));
    }
    return choice;
  }

  void add_by_type(State from, const Schema& schema, ValueSlot slot, State to) {
    const unsigned types = slot.types;
    if ((types & kNull) != 0) add_word(from, nullptr, slot, to);
    if ((types & kBoolean) != 0) {
      for (const bool truth : {true, false}) add_word(from, truth, slot, to);
    }
    naming_the_place(schema.place, [&] {
      if ((types & kWhole) != 0) add_number(sketch_, from, number_rules(schema, types), to);
      if ((types & kString) != 0) add_string_of(from, schema, slot, to);
    });
    if ((types & kArray) != 0) add_bracket(from, schema, '[', to);
    if (slot.is_arguments) arguments_.insert(schema.value.as<Dictionary>());
    if ((types & kObject) != 0)
      slot.is_bare ? add_paired_members(from, schema, to) : add_bracket(from, schema, '{', to);
  }

  // For null and the booleans.
  void add_word(State from, const Value& value, ValueSlot slot, State to) {
    sketch_.text(from, jinja::to_json(value), to);
    if (slot.after_pair && pairs_->has_python_constants) sketch_.text(from, jinja::printed(value), to);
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

  Pattern paid_for(Pattern pattern) {
    sketch_.spend(8 * pattern.nodes.size());
    return pattern;
  }

  std::optional<Pattern> known_format(ValueSlot slot) {
    std::optional<Pattern> pattern =
        slot.format != nullptr ? pattern_of_format(slot.format->text()) : std::nullopt;
    return pattern ? std::optional(paid_for(std::move(*pattern))) : std::nullopt;
  }

  Pattern pattern_of(const Schema& schema, ValueSlot slot, Count length) {
    if (const Schema pattern = schema.at("pattern"); pattern.is_given()) {
      sketch_.spend(16 * pattern.text().size());
      Pattern given = paid_for(parsed(pattern));
      const std::optional<Pattern> known = known_format(slot);
      std::optional<Pattern> both = known ? known->in_common_with(given, sketch_, length.most) : std::nullopt;
      // Generators also use a pattern to say what they mean by a format, such as a `time` with no zone.
      return std::move(both).value_or(std::move(given));
    }
    if (slot.format == nullptr) return paid_for(Pattern::parse("^[^]*$"));
    std::optional<Pattern> known = known_format(slot);
    if (!known) slot.format->refuse("is not a supported format");
    return std::move(*known);
  }

  static Pattern parsed(const Schema& pattern) {
    const std::string& expression = pattern.text();
    try {
      return Pattern::parse(expression);
    } catch (const GrammarError& error) {
      pattern.refuse(error.what());
    }
  }

  std::string_view forbidden_in(ValueSlot slot) const {
    if (pairs_ == nullptr) return "";
    return slot.is_key ? pairs_->not_in_key : pairs_->not_in_value;
  }

  void check_spelling(const Schema& owner, std::string_view text, ValueSlot slot) const {
    const std::string_view forbidden = forbidden_in(slot);
    if (!forbidden.empty() && text.find(forbidden) != text.npos)
      owner.refuse(fmt::format("contains `{}`, which this model cannot write there", forbidden));
  }

  void add_string_of(State from, const Schema& schema, ValueSlot slot, State to) {
    const Count length{schema.at("minLength").count().value_or(0), schema.at("maxLength").count()};
    if (slot.is_bare && slot.after_pair && length.least == 0 && !length.most && slot.format == nullptr &&
        !schema.at("pattern").is_given())
      return pairs_->any_value(from, *slot.after_pair);
    StringUses string{pattern_of(schema, slot, length),
                      length,
                      {.is_quoted = !slot.is_bare, .forbidden = forbidden_in(slot)},
                      schema.place};
    if (slot.is_bare) return add_string(sketch_, from, string.pattern, length, string.form, to);
    if (length.most <= kLongestUnsharedString && !is_counted(string.pattern, length))
      return add_quoted(from, string, to);
    const Schema pattern = schema.at("pattern");
    const std::string format = slot.format == nullptr ? "" : slot.format->text();
    long_strings_
        .try_emplace({pattern.is_given() ? pattern.text() : "", format, length.least, length.most},
                     std::move(string))
        .first->second.ends.emplace_back(from, to);
  }

  void add_quoted(State from, const StringUses& string, State to) {
    const State last = sketch_.add_state();
    add_string(sketch_, sketch_.text(from, "\""), string.pattern, string.length, string.form, last);
    sketch_.text(last, "\"", to);
  }

  // With its quotation marks as brackets it is written only once. But then no other string may be possible
  // in the same place.
  void add_long_string(const StringUses& string) {
    if (has_overlapping_options_ || string.ends.size() == 1) {
      for (const auto& [from, to] : string.ends) add_quoted(from, string, to);
      return;
    }
    const State inside = sketch_.add_state();
    const State last = sketch_.add_state();
    add_string(sketch_, inside, string.pattern, string.length, string.form, last);
    sketch_.close(last, '"', inside);
    for (const auto& [from, to] : string.ends) sketch_.open(from, '"', inside, to);
  }

  void add_bracket(State from, const Schema& schema, char bracket, State to) {
    const auto [found, is_new] = insides_.try_emplace({schema.value.as<Dictionary>(), bracket});
    if (is_new) unwritten_.push_back({schema, bracket, found->second = sketch_.add_state()});
    sketch_.open(from, bracket, found->second, to);
  }

  State add_key(State from, const std::string& name) {
    const State named = sketch_.add_state();
    add_scalar(sketch_, from, jinja::to_json(name), named);
    return add_separator(sketch_, named, ":");
  }

  void add_constant(State from, const Schema& constant, ValueSlot slot, State to) {
    if (pairs_ != nullptr) check_spelling(constant, jinja::to_json(constant.value), slot);
    if (constant.value.is_none() || constant.value.is<bool>())
      return add_word(from, constant.value, slot, to);
    if (!slot.is_bare) return add_literal(from, constant.value, to);
    if (!constant.value.is<Text>()) constant.refuse("cannot stand for all the arguments with this model");
    sketch_.text(from, constant.text(), to);
  }

  void add_literal(State from, const Value& value, State to) {
    const Dictionary* object = value.as<Dictionary>();
    if (object == nullptr && !value.is<List>()) return add_scalar(sketch_, from, jinja::to_json(value), to);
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
      sketch_.skip(count == 0 ? add_line_break(sketch_, inside) : add_comma(sketch_, last), item);
      last = sketch_.add_state();
      add_value(item, count < first_items.size() ? first_items[count] : others, {}, last);
      if (size.most || count < first_items.size() || count + 1 < size.least) continue;
      sketch_.skip(add_comma(sketch_, last), item);
      return sketch_.skip(last, closing);
    }
  }

  // Empty if it may have any members.
  std::optional<std::vector<Member>> members_of(const Schema& schema) {
    const Schema properties = schema.at("properties");
    const Schema others = schema.at("additionalProperties");
    std::vector<Member> members;
    std::map<std::string, size_t> places;
    if (properties.is_given()) {
      for (const auto& [name, value] : properties.as<Dictionary>("an object").fields) {
        sketch_.spend(16 + properties.place.size());
        places.emplace(name, members.size());
        members.push_back({name, {value, fmt::format("{}/{:.64}", properties.place, name)}});
      }
    }
    for (const Schema& name : schema.at("required").items()) {
      sketch_.spend(16 + name.place.size() + name.text().size() / 16);
      const auto [found, is_new] = places.emplace(name.text(), members.size());
      if (is_new) members.push_back({name.text(), others});
      members[found->second].is_required = true;
    }
    // That is how libraries write a function without parameters.
    const bool takes_none =
        arguments_.contains(schema.value.as<Dictionary>()) && properties.is_given() && !others.is_given();
    if (members.empty() && !takes_none) return {};
    if (const Schema names = schema.at("propertyNames"); names.is_given())
      names.refuse("is not supported beside named properties");
    return members;
  }

  void add_members(const Schema& schema, State inside) {
    const std::optional<std::vector<Member>> members = members_of(schema);
    if (!members) return add_any_members(schema, inside);
    // Before each member there are two states: with none written yet, and with some.
    State none = add_line_break(sketch_, inside);
    State some = sketch_.add_state();
    for (const auto& [name, member, is_required] : *members) {
      check_spelling(member, name, {});
      const State key = add_comma(sketch_, some);
      sketch_.skip(none, key);
      const State earlier = std::exchange(some, sketch_.add_state());
      add_value(add_key(key, name), member, {}, some);
      if (is_required) {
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
    add_value(key, schema.at("propertyNames"), {kString}, colon);
    add_value(add_separator(sketch_, colon, ":"), schema.at("additionalProperties"), {}, last);
    for (const State before : {add_line_break(sketch_, inside), add_comma(sketch_, last)})
      sketch_.skip(before, key);
    const State closing = add_closing('}', inside);
    for (const State end : {inside, last}) sketch_.skip(end, closing);
  }

  State close_pair(State after_key, const Schema& schema, ValueSlot slot) {
    const State after_value = sketch_.add_state();
    const State closed = slot.after_pair.emplace(pairs_->after_value(after_value));
    add_value(pairs_->before_value(after_key), schema, slot, after_value);
    return closed;
  }

  void add_paired_members(State from, const Schema& schema, State to) {
    State last = sketch_.add_state();
    sketch_.skip(from, last);
    const std::optional<std::vector<Member>> members = members_of(schema);
    if (!members) {
      const State after_key = sketch_.add_state();
      add_value(pairs_->before_key(last), schema.at("propertyNames"),
                {.types = kString, .is_bare = true, .is_key = true}, after_key);
      sketch_.skip(close_pair(after_key, schema.at("additionalProperties"), {}), last);
      return sketch_.skip(last, to);
    }
    for (const auto& [name, member, is_required] : *members) {
      check_spelling(member, name, {.is_key = true});
      ValueSlot slot;
      if (const auto* text = pairs_->find_text_parameter(name))
        slot = {.types = kString | (text->may_be_null ? unsigned{kNull} : 0U), .is_bare = true};
      const State earlier =
          std::exchange(last, close_pair(sketch_.text(pairs_->before_key(last), name), member, slot));
      if (!is_required) sketch_.skip(earlier, last);
    }
    sketch_.skip(last, to);
  }

  Sketch& sketch_;
  const Schema root_;
  const PairSyntax* pairs_;
  std::map<std::pair<const Dictionary*, char>, State> insides_;
  std::deque<Unwritten> unwritten_;
  std::set<const Dictionary*> arguments_;  // the schemas that stand for all of a call's
  // By pattern, format and length.
  std::map<std::tuple<std::string, std::string, uint64_t, std::optional<uint64_t>>, StringUses> long_strings_;
  bool has_overlapping_options_ = false;
};

}  // namespace

void add_json(Sketch& sketch, State from, const Value& schema, State to) {
  SchemaWriter(sketch, schema).write(from, kAny, to);
}

void add_json_object(Sketch& sketch, State from, const Value& schema, State to) {
  SchemaWriter(sketch, schema).write(from, kObject, to);
}

void add_pairs(Sketch& sketch, State from, const Value& schema, State to, const PairSyntax& syntax) {
  SchemaWriter(sketch, schema, &syntax).write(from, kObject, to);
}

State add_separator(Sketch& sketch, State from, std::string_view separator) {
  return sketch.optional_text(sketch.text(from, separator), " ");
}

State add_comma(Sketch& sketch, State from) {
  const State comma = sketch.text(from, ",");
  const State to = add_line_break(sketch, comma);
  sketch.text(comma, " ", to);
  return to;
}

}  // namespace moehub
