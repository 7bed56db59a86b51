#include <algorithm>
#include <utility>

#include <boost/algorithm/string/trim.hpp>
#include <nlohmann/json.hpp>

#include "base/json_text.h"
#include "text/grammar/schema_part.h"
#include "text/syntax/call_reader.h"

namespace moehub {
namespace {

constexpr std::string_view kEndOfCall = "</tool_call>";
constexpr std::string_view kEndOfKey = "</arg_key>";
constexpr std::string_view kStartOfValue = "<arg_value>";
constexpr std::string_view kEndOfValue = "</arg_value>";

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

// The tag that closed it was a later argument's. A value that quotes a whole pair closes that itself.
bool has_run_on(std::string_view value) {
  const size_t start = value.rfind(kStartOfValue);
  if (start == value.npos || value.find(kEndOfValue, start) != value.npos) return false;
  const std::string_view before = value.substr(0, start);
  return before.substr(0, before.find_last_not_of(kBlanks) + 1).ends_with(kEndOfKey);
}

class PairedCallReader final : public CallReader {
 public:
  PairedCallReader(const AnswerFormat& format, PartList& list) : format_(format), list_(list) {}

  Step take(char byte) override {
    switch (place_) {
      case Place::kName:
        if (tags_.take(byte, {"<arg_key>", kEndOfCall}, text_)) return end_name();
        return text_.size() <= kMaxToolNameBytes + kBlanks.size() ? Step::kMore : Step::kBroken;
      case Place::kKey:
        if (tags_.take(byte, {kStartOfValue, kEndOfCall}, text_)) return end_key();
        return Step::kMore;
      default:
        if (ends_value(byte)) return end_value();
        if (place_ == Place::kText) pass_text_on();
        return Step::kMore;
    }
  }

  // Nothing is closed, so that a call that was cut short is no JSON. The start of a tag is no argument.
  void end() override {
    if (place_ > Place::kText) list_.add_arguments(text_);
  }

  bool has_appeared() const override { return place_ != Place::kName; }

 private:
  // The last three are values, by what the schema allows.
  enum class Place : uint8_t { kName, kKey, kText, kTextOrNull, kJsonOrText };

  // A value has no escapes, so its closing tag counts only before another tag.
  bool ends_value(char byte) {
    if (!format_.keeps_strays) {
      return tags_.take(byte,
                        {"</arg_value><arg_key>", "</arg_value>\n<arg_key>", "</arg_value></tool_call>",
                         "</arg_value>\n</tool_call>"},
                        text_);
    }
    if (tags_.size() == kEndOfValue.size() && kBlanks.find(byte) != kBlanks.npos) {
      blanks_ += byte;
      return false;
    }
    const size_t had = text_.size();
    const bool ends = tags_.take(byte, {"</arg_value><arg_key>", "</arg_value></tool_call>"}, text_);
    if (ends) blanks_.clear();
    if (!blanks_.empty() && text_.size() > had)
      text_.insert(had + kEndOfValue.size(), std::exchange(blanks_, {}));
    return ends;
  }

  Step end_name() {
    tool_ = boost::trim_copy(std::exchange(text_, {}));
    if (tool_.empty() || tool_.find_first_of(kBlanks) != std::string::npos) return Step::kBroken;
    if (format_.keeps_strays && tool_.find("<tool_call>") != std::string::npos) return Step::kBroken;
    list_.begin_call(tool_);
    list_.add_arguments("{");
    return after_tag();
  }

  Step end_key() {
    place_ = Place::kJsonOrText;
    if (tags_.release() == kEndOfCall) {
      if (format_.keeps_strays) list_.add_arguments(strays_ + "<arg_key>" + text_);
      return Step::kEnded;
    }
    const std::string key = text_.substr(0, text_.find(kEndOfKey));
    const size_t rest = text_.find_first_not_of(kBlanks, key.size() + kEndOfKey.size());
    if (rest != text_.npos) add_stray(text_.substr(key.size()));
    if (key.size() == text_.size()) add_stray(kStartOfValue);
    text_.clear();
    if (const auto* parameter = format_.find_text_parameter(tool_, key))
      place_ = parameter->may_be_null ? Place::kTextOrNull : Place::kText;
    const auto* typed = format_.find_typed_parameter(tool_, key);
    allowed_types_ = typed != nullptr ? typed->types : uint8_t{json_schema::kAny};
    list_.add_arguments((keys_++ > 0 ? ", " : "") + json_string_of(key) +
                        (place_ == Place::kText ? ": \"" : ": "));
    return Step::kMore;
  }

  void add_stray(std::string_view text) {
    if (format_.slips != AnswerFormat::Slips::kUnseen) strays_ += text;
  }

  Step end_value() {
    if (has_run_on(passed_on_ + text_)) add_stray(kStartOfValue);
    if (place_ == Place::kText) {
      pass_text_on();
      list_.add_arguments("\"");
    } else {
      const bool stands =
          place_ == Place::kTextOrNull ? text_ == "null" : stands_as_json(text_, allowed_types_);
      list_.add_arguments(stands ? text_ : json_string_of(text_));
      text_.clear();
    }
    passed_on_.clear();
    return after_tag();
  }

  Step after_tag() {
    place_ = Place::kKey;
    if (!tags_.release().ends_with(kEndOfCall)) return Step::kMore;
    list_.add_arguments(strays_ + "}");
    if (strays_.empty()) list_.complete_call();
    return Step::kEnded;
  }

  void pass_text_on() {
    passed_on_ += text_;
    const std::string json = json_string_of(std::exchange(text_, {}));
    list_.add_arguments(std::string_view(json).substr(1, json.size() - 2));
  }

  const AnswerFormat& format_;
  PartList& list_;
  Place place_ = Place::kName;
  TagFinder tags_;
  std::string text_;       // since the last tag, unless it has been passed on
  std::string blanks_;     // after the closing tag that `tags_` holds
  std::string passed_on_;  // of this value
  std::string strays_;     // what was out of place. They come last, where they add no event
  std::string tool_;
  size_t keys_ = 0;
  uint8_t allowed_types_ = json_schema::kAny;  // for the last key
};

}  // namespace

std::unique_ptr<CallReader> read_paired_call(const AnswerFormat& format, PartList& list) {
  return std::make_unique<PairedCallReader>(format, list);
}

}  // namespace moehub
