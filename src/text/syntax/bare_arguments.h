#pragma once

#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "text/syntax/bare_value.h"
#include "text/syntax/syntax_reader.h"

namespace moehub {

// Writes a call's arguments as JSON, for the syntaxes in which a string has no quotes. A value that can only
// be text is passed on as it comes.
class BareArguments {
 public:
  BareArguments(const AnswerFormat& format, PartList& list) : format_(format), list_(list) {}

  void begin_call(std::string tool);
  void begin_value(std::string_view key);
  // What a byte of a value has led to.
  enum class Next : uint8_t { kSameValue, kKey, kEndOfCall };
  // A `line_break` before the tag that ends the value is that tag's.
  Next take(char byte, std::string_view line_break);
  bool follows_end_of_function() const { return follower_.follows_end_of_function(); }
  void end_closed_value(std::string_view line_break);
  // These two are for the readings before Slips::kSealed, which find a value's end themselves.
  void add_text(std::string_view text);
  std::string_view value() const { return value_; }
  void end_value();
  // What was out of place. The call is then not whole.
  void add_stray(std::string_view text);
  // The same for what only looks out of place, unless a grammar has placed it.
  void add_doubt(std::string_view text);
  void end_call();
  // Nothing is closed, so that a call that was cut short is no JSON.
  void cut_in_value();
  void cut_with(std::string_view text) { list_.add_arguments(strays_ + std::string(text)); }

  // A grammar has then written all of them.
  bool is_strict() const { return format_.find_typed_parameter(tool_, "") == nullptr; }

 private:
  // What the schema allows the open value to be.
  enum class Kind : uint8_t { kText, kTextOrNull, kJsonOrText };

  // A key of the tool's own within a value, whose tag lies from `start` to `end` of what is held.
  struct OpenKey {
    std::string name;
    size_t start = 0;
    size_t end = 0;
    uint32_t depth = 0;
  };

  // A value that waits for the call's end, which shows whether its open keys, or an earlier one's, are text.
  struct Deferred {
    std::string key;  // the first's has been written
    std::string text;
    std::string line_break;
    std::vector<OpenKey> open_keys;
  };

  void write_key(std::string_view key);
  void write_deferred(const Deferred& value);
  void pass_on_all_but(size_t last_bytes, std::string_view line_break);
  void note_inner_key();
  bool may_be_key(std::string_view text) const;

  const AnswerFormat& format_;
  PartList& list_;
  std::string tool_;
  std::string value_;
  BareValue follower_{format_.calls};
  std::string held_;          // what may yet be the value's end
  size_t closing_bytes_ = 0;  // of that, from a closing tag on
  bool holds_inner_key_ = false;
  std::vector<OpenKey> open_keys_;
  std::vector<Deferred> deferred_;
  std::string strays_;  // they come last, where they add no event
  std::set<std::string, std::less<>> keys_;
  Kind kind_ = Kind::kJsonOrText;
  uint8_t allowed_types_ = 0;
};

}  // namespace moehub
