#include "text/syntax/bare_arguments.h"

#include <utility>

#include <nlohmann/json.hpp>

#include "base/json_text.h"
#include "text/grammar/schema_part.h"

namespace moehub {
namespace {

std::string json_string_of(std::string_view text) {
  std::string json;
  append_json_string(text, json);
  return json;
}

// The JSON library would skip a byte order mark, and take a NUL for the end.
bool is_json(std::string_view text) {
  return !text.starts_with("\ufeff") && text.find('\0') == text.npos && nlohmann::json::accept(text);
}

json_schema::Types type_of_json(std::string_view json) {
  using enum json_schema::Types;
  switch (json[json.find_first_not_of(kBlanks)]) {
    case '"':
      return kString;
    case '[':
      return kArray;
    case '{':
      return kObject;
    case 'n':
      return kNull;
    case 't':
    case 'f':
      return kBoolean;
    default:
      return json.find_first_of(".eE") == json.npos ? kWhole : kFractional;
  }
}

// Or else it is a string, which the model writes with no quotes.
bool stands_as_json(std::string_view value, unsigned allowed) {
  using enum json_schema::Types;
  return is_json(value) && (allowed == kAny || (allowed & kString) == 0 ||
                            (allowed & ~unsigned{kString} & type_of_json(value)) != 0);
}

// The templates with XML show earlier calls' constants as Python prints them, and so models write them too.
std::string_view from_python(std::string_view value) {
  return value == "True" ? "true" : value == "False" ? "false" : value == "None" ? "null" : value;
}

}  // namespace

void BareArguments::begin_call(std::string tool) {
  tool_ = std::move(tool);
  list_.begin_call(tool_);
  list_.add_arguments("{");
}

void BareArguments::begin_value(std::string_view key) {
  const auto* text = format_.find_text_parameter(tool_, key);
  kind_ = text == nullptr ? Kind::kJsonOrText : text->may_be_null ? Kind::kTextOrNull : Kind::kText;
  const auto* typed = format_.find_typed_parameter(tool_, key);
  allowed_types_ = typed != nullptr ? typed->types : uint8_t{json_schema::kAny};
  list_.add_arguments((keys_++ > 0 ? ", " : "") + json_string_of(key) +
                      (kind_ == Kind::kText ? ": \"" : ": "));
}

void BareArguments::add_text(std::string_view text) {
  value_ += text;
  if (kind_ != Kind::kText) return;
  const std::string json = json_string_of(text);
  list_.add_arguments(std::string_view(json).substr(1, json.size() - 2));
}

void BareArguments::end_value() {
  const std::string value = std::exchange(value_, {});
  if (kind_ == Kind::kText) return list_.add_arguments("\"");
  // A grammar writes only JSON's constants, so with one these words are text.
  const std::string_view json =
      format_.calls == CallSyntax::kXml && !is_strict() ? from_python(value) : value;
  const bool stands = kind_ == Kind::kTextOrNull ? json == "null" : stands_as_json(json, allowed_types_);
  list_.add_arguments(stands ? std::string(json) : json_string_of(value));
}

void BareArguments::add_stray(std::string_view text) {
  if (format_.slips != AnswerFormat::Slips::kUnseen) strays_ += text;
}

void BareArguments::end_call() {
  list_.add_arguments(strays_ + "}");
  if (strays_.empty()) list_.complete_call();
}

void BareArguments::cut_in_value() {
  if (kind_ != Kind::kText) list_.add_arguments(value_);
}

}  // namespace moehub
