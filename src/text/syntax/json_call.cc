#include <optional>
#include <utility>

#include "text/jinja/conversions.h"
#include "text/syntax/call_reader.h"

namespace moehub {
namespace {

// It follows only strings and brackets, so that arguments reach the client as the model wrote them. A member
// that is neither the name nor the arguments may be meant as an argument. It is added after them, so that
// they are no JSON and no client runs the tool without it.
class JsonCallReader final : public CallReader {
 public:
  JsonCallReader(const AnswerFormat& format, PartList& list)
      : keeps_strays_(format.keeps_strays), list_(list) {}

  Step take(char byte) override {
    if (in_string_) {
      in_string_ = escaped_ || byte != '"';
      escaped_ = !escaped_ && byte == '\\';
      return keep(byte);
    }
    if (depth_ > 1 && kBlanks.find(byte) == kBlanks.npos) {
      has_member_after_object_ |= last_marks_ == std::pair('}', ',') && byte == '"';
      last_marks_ = {last_marks_.second, byte};
    }
    if (depth_ <= 1 && kBlanks.find(byte) != kBlanks.npos) {
      member_ += byte;
      return Step::kMore;
    }
    if (depth_ == 0) {
      depth_ = 1;
      member_.clear();
      return byte == '{' ? Step::kMore : Step::kBroken;
    }
    // A closing tag, after too few closing brackets.
    if (byte == '<') {
      end();
      return Step::kBroken;
    }
    if (depth_ == 1 && byte == ':') return end_key();
    if (depth_ == 1 && (byte == ',' || byte == '}' || byte == ']')) return end_member(byte);
    in_string_ = byte == '"';
    if (byte == '{' || byte == '[') ++depth_;
    if (byte == '}' || byte == ']') --depth_;
    return keep(byte);
  }

  void end() override {
    if (key_ && !held_.empty()) add_stray(member_);
    if (has_appeared_) list_.add_arguments(strays_);
  }
  bool has_appeared() const override { return has_appeared_; }
  bool has_member_after_object() const override { return has_member_after_object_; }

 private:
  enum class Field : uint8_t { kOther, kName, kArguments, kBracketedArguments };

  static std::string string_in(const std::string& json) {
    const jinja::Value value = jinja::from_json(json);
    return value.is<jinja::Text>() ? value.text() : "";
  }

  bool has_arguments() const { return arguments_.find_first_not_of("{} \t\r\n") != std::string::npos; }

  void add_stray(const std::string& member) {
    if (keeps_strays_) strays_ += "," + member;
  }

  void pass_arguments_on() {
    if (has_appeared_)
      list_.add_arguments(std::string_view(arguments_).substr(std::exchange(passed_on_, arguments_.size())));
  }

  Step keep(char byte) {
    // Arguments that the model wrote as a string must be unquoted whole.
    if (field_ == Field::kArguments && held_.empty() && depth_ > 1) field_ = Field::kBracketedArguments;
    if (field_ == Field::kBracketedArguments) {
      arguments_ += byte;
      member_.clear();
      pass_arguments_on();
    } else {
      held_ += byte;
      member_ += byte;
    }
    return Step::kMore;
  }

  Step end_key() {
    // A value that no comma follows.
    if (key_ && !held_.empty()) add_stray(std::exchange(member_, {}));
    key_ = string_in(std::exchange(held_, {}));
    member_ += ':';
    field_ = key_ == "name" && !has_appeared_ ? Field::kName : Field::kOther;
    if (!names_arguments()) return Step::kMore;
    if (!std::exchange(had_arguments_, true) || (keeps_strays_ && passed_on_ == 0 && !has_arguments())) {
      field_ = Field::kArguments;
      arguments_.clear();
    }
    return Step::kMore;
  }

  bool names_arguments() const { return key_ == "arguments" || key_ == "parameters"; }

  void end_value() {
    const std::string text = string_in(held_);
    if (field_ == Field::kArguments) arguments_ += text;
    if (field_ == Field::kName && !text.empty()) {
      list_.begin_call(name_ = text);
      has_appeared_ = true;
    }
    const bool is_known = held_.empty() || (key_ == "name" && has_appeared_ && text == name_) ||
                          (key_ == "type" && text == "function") ||
                          (names_arguments() && (held_ == arguments_ || held_ == "null" ||
                                                 are_equal(jinja::from_json(held_), arguments_)));
    if (key_ == "id" && id_.empty()) {
      id_ = member_;
    } else if (!is_known) {
      add_stray(member_);
    }
    field_ = Field::kOther;
    key_.reset();
    held_.clear();
    member_.clear();
  }

  Step end_member(char byte) {
    end_value();
    pass_arguments_on();
    if (byte == ',') return Step::kMore;
    // Beside arguments, it is the call's own.
    if (!id_.empty() && !has_arguments()) add_stray(id_);
    end();
    if (byte == ']' || !has_appeared_) return Step::kBroken;
    if (strays_.empty()) list_.complete_call();
    return Step::kEnded;
  }

  const bool keeps_strays_;
  PartList& list_;
  size_t depth_ = 0;
  bool in_string_ = false;
  bool escaped_ = false;
  std::optional<std::string> key_;
  std::string held_;    // the key or value so far
  std::string member_;  // both, as they were written
  Field field_ = Field::kOther;
  std::string name_;
  bool had_arguments_ = false;
  std::string arguments_;
  size_t passed_on_ = 0;  // of those
  std::string id_;
  std::string strays_;
  bool has_appeared_ = false;
  std::pair<char, char> last_marks_;  // outside strings
  bool has_member_after_object_ = false;
};

}  // namespace

std::unique_ptr<CallReader> read_json_call(const AnswerFormat& format, PartList& list) {
  return std::make_unique<JsonCallReader>(format, list);
}

}  // namespace moehub
