#include "text/parameter_types.h"

#include <map>
#include <set>

#include "text/grammar/schema_part.h"

namespace moehub {
namespace {

using jinja::Dictionary;
using jinja::Value;
using json_schema::Schema;
using json_schema::unless_malformed;
using enum json_schema::Types;

struct MemberTypes {
  std::map<std::string, unsigned> named;
  unsigned others = kAny;

  // Where only one of two parts names a member, the model means it as that one does.
  void merge(const MemberTypes& part, const auto& combine, Sketch& work) {
    work.spend(part.named.size());
    for (const auto& [name, types] : part.named) {
      const auto [entry, is_new] = named.emplace(name, types);
      if (!is_new) entry->second = combine(entry->second, types);
    }
    others = combine(others, part.others);
  }
};

class MemberReader {
 public:
  MemberReader(Sketch& work, const Value& parameters) : work_(work), root_{parameters} {}

  MemberTypes of_every_part() {
    return unless_malformed([&] { return with_parts(root_, 0); });
  }
  // Pydantic puts a model that refers to itself behind a reference.
  MemberTypes of_the_root() {
    const bool is_behind_reference = root_.at("$ref").is_given() && !root_.at("properties").is_given();
    return own(is_behind_reference ? referred_to(root_) : root_);
  }

 private:
  Schema referred_to(const Schema& schema) {
    return unless_malformed([&] { return resolve(work_, root_, schema.at("$ref")); });
  }

  unsigned types_of(const Value& schema) {
    return unless_malformed([&] { return std::optional(possible_types(work_, root_, {schema})); })
        .value_or(kAny);
  }

  MemberTypes own(const Schema& object) {
    MemberTypes types{.others = types_of(object.value.field("additionalProperties"))};
    if (const Value named = object.value.field("properties"); named.is<Dictionary>()) {
      for (const auto& [name, schema] : named.as<Dictionary>()->fields) types.named[name] = types_of(schema);
    }
    if (const Value patterns = object.value.field("patternProperties"); patterns.is<Dictionary>()) {
      if (!object.at("additionalProperties").is_given()) types.others = 0;
      for (const auto& [pattern, schema] : patterns.as<Dictionary>()->fields)
        types.others |= types_of(schema);
    }
    return types;
  }

  MemberTypes with_parts(const Schema& object, int depth) {
    if (!object.value.is<Dictionary>() || depth > json_schema::kMaxIndirections) return {};
    work_.spend(64 + 8 * length_of(object.value));
    MemberTypes types = own(object);
    if (object.at("$ref").is_given())
      types.merge(with_parts(referred_to(object), depth + 1), std::bit_and(), work_);
    for (const std::string_view keyword : {"allOf", "anyOf", "oneOf"}) {
      const Value parts = object.value.field(keyword);
      if (!parts.is<jinja::List>()) continue;
      MemberTypes of_some{.others = 0};
      for (const Value& part : parts.as<jinja::List>()->items) {
        const MemberTypes of_part = with_parts({part}, depth + 1);
        keyword == "allOf" ? types.merge(of_part, std::bit_and(), work_)
                           : of_some.merge(of_part, std::bit_or(), work_);
      }
      if (keyword != "allOf") types.merge(of_some, std::bit_and(), work_);
    }
    return types;
  }

  Sketch& work_;
  const Schema root_;
};

}  // namespace

void add_parameter_types(const std::vector<Value>& tools, const Demands& demands, AnswerFormat& format) {
  std::set<std::string> strict;
  for (const Demands::Tool& tool : demands.tools) {
    if (tool.arguments.value.is_defined()) strict.insert(tool.name);
  }
  Sketch work;
  for (const Value& shown : tools) {
    const Value function = shown.field("function");
    const std::string tool = function.field("name").text();
    // A strict tool's grammar has every value written as JSON, but for the root's text parameters.
    const bool is_strict = strict.contains(tool);
    MemberReader members(work, function.field("parameters"));
    const auto [named, others] = is_strict ? members.of_the_root() : members.of_every_part();
    if (!is_strict) format.typed_parameters.push_back({tool, std::nullopt, static_cast<uint8_t>(others)});
    for (const auto& [name, types] : named) {
      if ((types & ~unsigned{kNull}) == kString) {
        format.text_parameters.push_back({tool, name, (types & kNull) != 0});
      } else if (!is_strict) {
        format.typed_parameters.push_back({tool, name, static_cast<uint8_t>(types)});
      }
    }
  }
}

}  // namespace moehub
