#pragma once

#include <string>
#include <string_view>

#include "text/syntax/syntax_reader.h"

namespace moehub {

// Writes a call's arguments as JSON, for the syntaxes in which a string has no quotes. A value that can only
// be text is passed on as it comes.
class BareArguments {
 public:
  BareArguments(const AnswerFormat& format, PartList& list) : format_(format), list_(list) {}

  void begin_call(std::string tool);
  void begin_value(std::string_view key);
  void add_text(std::string_view text);
  // All of the open value so far.
  std::string_view value() const { return value_; }
  void end_value();
  // What was out of place. The call is then not whole.
  void add_stray(std::string_view text);
  void end_call();
  // Nothing is closed, so that a call that was cut short is no JSON.
  void cut_in_value();
  void cut_with(std::string_view text) { list_.add_arguments(strays_ + std::string(text)); }

  // A grammar has then written all of them.
  bool is_strict() const { return format_.find_typed_parameter(tool_, "") == nullptr; }

 private:
  // What the schema allows the open value to be.
  enum class Kind : uint8_t { kText, kTextOrNull, kJsonOrText };

  const AnswerFormat& format_;
  PartList& list_;
  std::string tool_;
  std::string value_;
  std::string strays_;  // they come last, where they add no event
  size_t keys_ = 0;
  Kind kind_ = Kind::kJsonOrText;
  uint8_t allowed_types_ = 0;
};

}  // namespace moehub
