#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace moehub {

struct AnswerPart {
  enum class Kind : uint8_t { kText, kReasoning, kCall };

  Kind kind = Kind::kText;
  std::string text;  // a call's arguments
  std::string tool;
  bool is_whole_call = false;
  uint32_t first_token = 0;  // the one with which it appeared

  bool operator==(const AnswerPart&) const = default;
};

// Where a SyntaxReader puts what it has found.
class PartList {
 public:
  explicit PartList(bool keeps_one_call) : keeps_one_call_(keeps_one_call) {}

  void count_token() { ++tokens_; }
  // Text or reasoning, to the last part if that is of this kind.
  void add(AnswerPart::Kind kind, std::string_view text) {
    if (text.empty()) return;
    if (parts_.empty() || parts_.back().kind != kind)
      parts_.push_back({.kind = kind, .first_token = tokens_});
    parts_.back().text += text;
  }
  void begin_call(std::string_view tool) {
    hides_call_ = keeps_one_call_ && calls_++ > 0;
    if (!hides_call_)
      parts_.push_back({.kind = AnswerPart::Kind::kCall, .tool = std::string(tool), .first_token = tokens_});
  }
  void add_arguments(std::string_view text) {
    if (!hides_call_) parts_.back().text += text;
  }
  void complete_call() {
    if (hides_call_) return;
    if (parts_.back().text.empty()) parts_.back().text = "{}";
    parts_.back().is_whole_call = true;
  }

  const std::vector<AnswerPart>& parts() const { return parts_; }

 private:
  const bool keeps_one_call_;
  std::vector<AnswerPart> parts_;
  uint32_t tokens_ = 0;
  uint32_t calls_ = 0;
  bool hides_call_ = false;
};

}  // namespace moehub
