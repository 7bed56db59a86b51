#include "text/syntax/bare_value.h"

#include <algorithm>
#include <span>
#include <utility>

#include "text/syntax/syntax_reader.h"

namespace moehub {

enum class BareValue::Role : uint8_t {
  kKey,
  kValue,
  kKeyAndValue,
  kElement,
  kClosing,
  kEndOfFunction,
  kEndOfCall
};

BareValue::Found BareValue::take(char byte) {
  using enum Role;
  using Tag = std::pair<std::string_view, Role>;
  static constexpr Tag kXmlTags[] = {{"<parameter=", kKeyAndValue},   {"<parameter>", kElement},
                                     {"<parameter ", kElement},       {"</parameter>", kClosing},
                                     {"</function>", kEndOfFunction}, {"</tool_call>", kEndOfCall}};
  static constexpr Tag kPairTags[] = {
      {"<arg_key>", kKey}, {"<arg_value>", kValue}, {"</arg_value>", kClosing}, {"</tool_call>", kEndOfCall}};

  if (seen_.empty() && follows_closing_tag() && kBlanks.find(byte) != kBlanks.npos) return Found::kNothing;
  seen_ += byte;
  for (const auto& [tag, role] : syntax_ == CallSyntax::kXml ? std::span<const Tag>(kXmlTags) : kPairTags) {
    if (!tag.starts_with(seen_) || !counts(role)) continue;
    if (seen_.size() < tag.size()) return Found::kNothing;
    seen_.clear();
    return take_tag(role);
  }
  go_on();
  seen_.clear();
  if (byte == '<') seen_ += byte;
  return Found::kNothing;
}

bool BareValue::counts(Role role) const {
  if (role == Role::kEndOfFunction) return phase_ == Phase::kClosed;
  return role != Role::kEndOfCall || follows_closing_tag();
}

BareValue::Found BareValue::take_tag(Role role) {
  using enum Role;
  if (role == kEndOfCall) return Found::kEndOfCall;
  if (phase_ == Phase::kClosed && (role == kKey || role == kKeyAndValue)) return Found::kNextKey;
  if (role == kEndOfFunction) {
    phase_ = Phase::kFunctionClosed;
    return Found::kNothing;
  }
  go_on();
  if (role == kClosing) {
    phase_ = Phase::kClosed;
    return Found::kClosingTag;
  }
  if (role != kKey) depth_ = std::min(depth_ + 1, deepest_);
  if (role == kElement) return Found::kNothing;
  if (role != kKey && depth_of_open_key_ == 0) depth_of_open_key_ = depth_;
  return Found::kInnerKey;
}

// The last closing tag was text.
void BareValue::go_on() {
  if (std::exchange(phase_, Phase::kInside) == Phase::kInside) return;
  has_stray_closing_tag_ |= depth_ == 0;
  if (depth_ == depth_of_open_key_) depth_of_open_key_ = 0;
  if (depth_ > 0) --depth_;
}

}  // namespace moehub
