#pragma once

#include <compare>
#include <cstdint>
#include <string>
#include <string_view>

#include "text/chat_format.h"

namespace moehub {

// Follows a value that has no quotes and no escapes. Its closing tag ends it only if the next key or the
// call's end comes next. A grammar's values are made from these states too, so it agrees with the reader.
class BareValue {
 public:
  enum class Found : uint8_t {
    kNothing,
    kInnerKey,    // a tag that begins an argument, within the value
    kClosingTag,  // which may yet be text
    // The value ended at that.
    kNextKey,
    kEndOfCall,
  };

  // It counts up to `deepest` elements that the value opens, and that have its own closing tag.
  explicit BareValue(CallSyntax syntax, uint32_t deepest = UINT32_MAX) : syntax_(syntax), deepest_(deepest) {}

  Found take(char byte);
  bool follows_closing_tag() const { return phase_ != Phase::kInside; }
  bool follows_end_of_function() const { return phase_ == Phase::kFunctionClosed; }
  size_t bytes_of_unfinished_tag() const { return seen_.size(); }
  uint32_t open_elements() const { return depth_; }
  // A tag too few or too many would have made the same text, out of more than one argument.
  bool may_have_run_on() const { return has_stray_closing_tag_ || depth_of_open_key_ > 0; }

  // NOLINTNEXTLINE(modernize-use-nullptr): the check misreads a defaulted comparison
  auto operator<=>(const BareValue&) const = default;

 private:
  enum class Phase : uint8_t { kInside, kClosed, kFunctionClosed };
  enum class Role : uint8_t;

  bool counts(Role role) const;
  Found take_tag(Role role);
  void go_on();

  CallSyntax syntax_;
  uint32_t deepest_;
  std::string seen_;  // what may be the start of a tag
  Phase phase_ = Phase::kInside;
  uint32_t depth_ = 0;
  uint32_t depth_of_open_key_ = 0;  // the outermost
  bool has_stray_closing_tag_ = false;
};

constexpr std::string_view closing_tag_of_value(CallSyntax syntax) {
  return syntax == CallSyntax::kXml ? "</parameter>" : "</arg_value>";
}

}  // namespace moehub
