#include "text/syntax/part_list.h"

#include <algorithm>
#include <utility>

#include "text/custom_input.h"

namespace moehub {
namespace {

// Clients heed only whether a call's arguments are JSON. Some take none for an empty object, and some close
// what is open or drop what follows. All give up at a bracket that closes nothing, so this ends in one.
std::string spoiler_of(std::string_view arguments) {
  std::string awaited;
  bool in_string = false;
  bool is_escaped = false;
  for (const char byte : arguments) {
    if (in_string) {
      in_string = is_escaped || byte != '"';
      is_escaped = !is_escaped && byte == '\\';
    } else if (byte == '{' || byte == '[') {
      awaited += byte == '{' ? '}' : ']';
    } else if (byte == '}' || byte == ']') {
      if (!awaited.ends_with(byte)) return "";
      awaited.pop_back();
    } else {
      in_string = byte == '"';
    }
  }
  return std::string(is_escaped ? R"(\")" : in_string ? "\"" : "") + (awaited.ends_with(']') ? '}' : ']');
}

}  // namespace

void PartList::put_off_character(size_t offset, size_t marker_bytes) {
  for (auto extent = extents_.rbegin(); extent != extents_.rend() && extent->end > offset; ++extent)
    extent->end += marker_bytes;
}

void PartList::add(AnswerPart::Kind kind, std::string_view text, size_t end) {
  if (text.empty()) return;
  seal_call();
  const size_t begin = end - text.size();
  for (; !extents_.empty() && extents_.front().end <= begin; ++first_extent_) extents_.pop_front();
  const bool is_new = parts_.empty() || parts_.back().kind != kind;
  if (is_new) parts_.push_back({.kind = kind});
  parts_.back().text += text;
  if (kind != AnswerPart::Kind::kText) return;

  std::vector<uint32_t>& tokens = parts_.back().tokens;
  uint32_t token = tokens.empty() ? first_extent_ : tokens.back() + 1;
  if (begin != text_end_) token = std::max(token, first_extent_);
  const auto after =
      std::ranges::find_if(extents_, [end](const Extent& extent) { return extent.begin >= end; });
  for (; token < first_extent_ + (after - extents_.begin()); ++token) tokens.push_back(token);
  text_end_ = end;
}

void PartList::add_silent_ending(size_t offset) {
  if (parts_.empty() || parts_.back().tokens.empty() || offset != text_end_) return;
  std::vector<uint32_t>& tokens = parts_.back().tokens;
  while (tokens.back() + 1 < first_extent_ + extents_.size()) tokens.push_back(tokens.back() + 1);
}

void PartList::begin_call(std::string_view tool) {
  seal_call();
  hides_call_ = format_.shows_one_call && calls_++ > 0;
  if (hides_call_) return;
  has_unsealed_call_ = format_.seals_calls();
  const bool is_held_back = has_unsealed_call_ && format_.form_of(tool).is_custom;
  (is_held_back ? custom_call_.emplace() : parts_.emplace_back()) = {.kind = AnswerPart::Kind::kCall,
                                                                     .tool = std::string(tool)};
}

void PartList::add_arguments(std::string_view text) {
  if (!hides_call_) last_call().text += text;
}

void PartList::complete_call() {
  if (hides_call_) return;
  if (last_call().text.empty()) last_call().text = "{}";
  last_call().is_whole_call = true;
}

void PartList::break_call(std::string_view mark) {
  if (!hides_call_ && std::exchange(last_call().is_whole_call, false)) last_call().text += mark;
}

void PartList::seal_call() {
  if (!std::exchange(has_unsealed_call_, false)) return;
  AnswerPart& call = last_call();
  if (custom_call_ && call.is_whole_call) {
    const std::optional<std::string> input = input_in(call.text);
    call.is_whole_call = input.has_value();
    if (input) call.text = arguments_for_input(*input);
  }
  if (!call.is_whole_call) call.text += spoiler_of(call.text);
  if (custom_call_) parts_.push_back(*std::exchange(custom_call_, {}));
}

AnswerPart& PartList::last_call() {
  if (custom_call_) return *custom_call_;
  return *std::ranges::find(parts_.rbegin(), parts_.rend(), AnswerPart::Kind::kCall, &AnswerPart::kind);
}

}  // namespace moehub
