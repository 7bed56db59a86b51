#include <utility>

#include "text/jinja/conversions.h"
#include "text/syntax/call_reader.h"

namespace moehub {
namespace {

// It follows only strings and brackets, so that arguments reach the client as the model wrote them.
class JsonCallReader final : public CallReader {
 public:
  explicit JsonCallReader(PartList& list) : list_(list) {}

  Step take(char byte) override {
    if (in_string_) {
      in_string_ = escaped_ || byte != '"';
      escaped_ = !escaped_ && byte == '\\';
      return keep(byte);
    }
    if (depth_ <= 1 && kBlanks.find(byte) != kBlanks.npos) return Step::kMore;
    if (depth_ == 0) {
      depth_ = 1;
      return byte == '{' ? Step::kMore : Step::kBroken;
    }
    // A closing tag, after too few closing brackets.
    if (byte == '<') return Step::kBroken;
    if (depth_ == 1 && (byte == ':' || byte == ',' || byte == '}' || byte == ']'))
      return end_key_or_value(byte);
    in_string_ = byte == '"';
    if (byte == '{' || byte == '[') ++depth_;
    if (byte == '}' || byte == ']') --depth_;
    return keep(byte);
  }

  void end() override {}
  bool has_appeared() const override { return has_appeared_; }

 private:
  enum class Field : uint8_t { kOther, kName, kArguments, kBracketedArguments };

  static std::string string_in(const std::string& json) {
    const jinja::Value value = jinja::from_json(json);
    return value.is<jinja::Text>() ? value.text() : "";
  }

  Step keep(char byte) {
    // Arguments that the model wrote as a string must be unquoted whole.
    if (field_ == Field::kArguments && held_.empty() && depth_ > 1) field_ = Field::kBracketedArguments;
    if (field_ != Field::kBracketedArguments) {
      held_ += byte;
    } else if (has_appeared_) {
      list_.add_arguments({&byte, 1});
    } else {
      early_arguments_ += byte;
    }
    return Step::kMore;
  }

  Step end_key_or_value(char byte) {
    const std::string text = string_in(std::exchange(held_, {}));
    if (byte == ':') {
      field_ = Field::kOther;
      if (text == "name" && !has_appeared_) field_ = Field::kName;
      if ((text == "arguments" || text == "parameters") && !std::exchange(had_arguments_, true))
        field_ = Field::kArguments;
      return Step::kMore;
    }
    const Field field = std::exchange(field_, Field::kOther);
    if (field == Field::kArguments) early_arguments_ += text;
    if (field == Field::kName && !text.empty()) {
      list_.begin_call(text);
      has_appeared_ = true;
    }
    if (has_appeared_) list_.add_arguments(std::exchange(early_arguments_, {}));
    if (byte == ',') return Step::kMore;
    if (byte == ']' || !has_appeared_) return Step::kBroken;
    list_.complete_call();
    return Step::kEnded;
  }

  PartList& list_;
  size_t depth_ = 0;
  bool in_string_ = false;
  bool escaped_ = false;
  std::string held_;  // the key or value so far
  Field field_ = Field::kOther;
  bool had_arguments_ = false;
  std::string early_arguments_;
  bool has_appeared_ = false;
};

}  // namespace

std::unique_ptr<CallReader> read_json_call(PartList& list) { return std::make_unique<JsonCallReader>(list); }

}  // namespace moehub
