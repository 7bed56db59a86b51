#include "text/syntax/bare_arguments.h"

#include <algorithm>
#include <ranges>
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
  if (deferred_.empty()) return write_key(key);
  deferred_.push_back({std::string(key)});
  keys_.emplace(key);
}

void BareArguments::write_key(std::string_view key) {
  const auto* text = format_.find_text_parameter(tool_, key);
  kind_ = text == nullptr ? Kind::kJsonOrText : text->may_be_null ? Kind::kTextOrNull : Kind::kText;
  const auto* typed = format_.find_typed_parameter(tool_, key);
  allowed_types_ = typed != nullptr ? typed->types : uint8_t{json_schema::kAny};
  list_.add_arguments((keys_.empty() ? "" : ", ") + json_string_of(key) +
                      (kind_ == Kind::kText ? ": \"" : ": "));
  keys_.emplace(key);
}

BareArguments::Next BareArguments::take(char byte, std::string_view line_break) {
  using enum BareValue::Found;
  const BareValue::Found found = follower_.take(byte);
  held_ += byte;
  closing_bytes_ = found == kClosingTag ? closing_tag_of_value(format_.calls).size() : closing_bytes_ + 1;
  if (found == kNextKey || found == kEndOfCall) {
    end_closed_value(line_break);
    return found == kNextKey ? Next::kKey : Next::kEndOfCall;
  }
  holds_inner_key_ |= found == kInnerKey && format_.has_grammar && !is_strict();
  while (!open_keys_.empty() && open_keys_.back().depth > follower_.open_elements()) open_keys_.pop_back();
  if (holds_inner_key_) note_inner_key();
  if (holds_inner_key_ || !open_keys_.empty() || !deferred_.empty()) return Next::kSameValue;
  const size_t undecided =
      follower_.follows_closing_tag() ? closing_bytes_ : follower_.bytes_of_unfinished_tag();
  // With a grammar, the line break before a key is that key's in either syntax.
  pass_on_all_but(undecided, line_break.empty() && format_.has_grammar && !follower_.follows_closing_tag()
                                 ? "\n"
                                 : line_break);
  return Next::kSameValue;
}

void BareArguments::end_closed_value(std::string_view line_break) {
  if (open_keys_.empty() && deferred_.empty()) {
    pass_on_all_but(closing_bytes_, line_break);
    return end_value();
  }
  Deferred& value = deferred_.empty() ? deferred_.emplace_back() : deferred_.back();
  held_.resize(held_.size() - closing_bytes_);
  value.text = std::exchange(held_, {});
  value.line_break = line_break;
  value.open_keys = std::exchange(open_keys_, {});
  follower_ = BareValue(format_.calls);
  holds_inner_key_ = false;
}

// A call that a grammar has written must be whole. So there a key of the tool's own that is never closed, and
// that the call otherwise lacks, began another argument after a value whose closing tag was left out.
void BareArguments::write_deferred(const Deferred& value) {
  const std::string_view line_break = value.line_break;
  size_t from = 0;
  for (const OpenKey& key : value.open_keys) {
    if (keys_.contains(key.name)) continue;
    held_ = value.text.substr(from, key.start - from);
    pass_on_all_but(0, line_break.empty() ? "\n" : line_break);
    end_value();
    write_key(key.name);
    from = key.end + (value.text.substr(key.end, line_break.size()) == line_break ? line_break.size() : 0);
  }
  held_ = value.text.substr(from);
  pass_on_all_but(0, line_break);
  end_value();
}

void BareArguments::pass_on_all_but(size_t last_bytes, std::string_view line_break) {
  std::string_view passed = held_;
  passed.remove_suffix(last_bytes);
  for (const char each : std::views::reverse(line_break))
    passed.remove_suffix(passed.ends_with(each) ? 1 : 0);
  add_text(passed);
  held_.erase(0, passed.size());
}

void BareArguments::note_inner_key() {
  const bool is_xml = format_.calls == CallSyntax::kXml;
  const std::string_view opening = is_xml ? "<parameter=" : "<arg_key>";
  if (!held_.ends_with(is_xml ? ">" : "<arg_value>")) return;
  holds_inner_key_ = false;
  const size_t start = held_.rfind(opening);
  if (start == held_.npos) return;
  const std::string rest = held_.substr(start + opening.size());
  const std::string key = rest.substr(0, rest.find_first_of(is_xml ? "<>\n" : "<\n"));
  const std::string_view after = std::string_view(rest).substr(key.size());
  const bool is_tag =
      is_xml ? after == ">" : after == "</arg_key><arg_value>" || after == "</arg_key>\n<arg_value>";
  if (is_tag && may_be_key(key)) open_keys_.push_back({key, start, held_.size(), follower_.open_elements()});
}

// Any, if the tool names none.
bool BareArguments::may_be_key(std::string_view text) const {
  std::vector<std::string_view> names;
  for (const auto& parameter : format_.text_parameters) {
    if (parameter.tool == tool_) names.push_back(parameter.name);
  }
  for (const auto& parameter : format_.typed_parameters) {
    if (parameter.tool == tool_ && parameter.name) names.push_back(*parameter.name);
  }
  return names.empty() || std::ranges::count(names, text) > 0;
}

void BareArguments::add_text(std::string_view text) {
  value_ += text;
  if (kind_ != Kind::kText) return;
  const std::string json = json_string_of(text);
  list_.add_arguments(std::string_view(json).substr(1, json.size() - 2));
}

void BareArguments::end_value() {
  if (std::exchange(follower_, BareValue(format_.calls)).may_have_run_on())
    add_doubt(closing_tag_of_value(format_.calls));
  held_.clear();
  holds_inner_key_ = false;
  const std::string value = std::exchange(value_, {});
  if (kind_ == Kind::kText) return list_.add_arguments("\"");
  // Earlier grammars wrote only JSON's constants, so with one of those these words are text.
  const std::string_view json = format_.calls == CallSyntax::kXml && (format_.seals_calls() || !is_strict())
                                    ? from_python(value)
                                    : value;
  const bool stands = kind_ == Kind::kTextOrNull ? json == "null" : stands_as_json(json, allowed_types_);
  list_.add_arguments(stands ? std::string(json) : json_string_of(value));
}

void BareArguments::add_stray(std::string_view text) {
  if (format_.slips != AnswerFormat::Slips::kUnseen) strays_ += text;
}

void BareArguments::add_doubt(std::string_view text) {
  if (!format_.has_grammar) add_stray(text);
}

void BareArguments::end_call() {
  for (bool is_first = true; const Deferred& value : std::exchange(deferred_, {})) {
    if (!std::exchange(is_first, false)) write_key(value.key);
    write_deferred(value);
  }
  list_.add_arguments(strays_ + "}");
  if (strays_.empty()) list_.complete_call();
}

void BareArguments::cut_in_value() {
  if (kind_ != Kind::kText) list_.add_arguments(value_);
}

}  // namespace moehub
