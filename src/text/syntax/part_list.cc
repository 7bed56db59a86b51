#include "text/syntax/part_list.h"

#include <algorithm>
#include <utility>

namespace moehub {

void PartList::put_off_character(size_t offset, size_t marker_bytes) {
  for (auto extent = extents_.rbegin(); extent != extents_.rend() && extent->end > offset; ++extent)
    extent->end += marker_bytes;
}

void PartList::add(AnswerPart::Kind kind, std::string_view text, size_t end) {
  if (text.empty()) return;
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
  hides_call_ = keeps_one_call_ && calls_++ > 0;
  if (!hides_call_) parts_.push_back({.kind = AnswerPart::Kind::kCall, .tool = std::string(tool)});
}

void PartList::add_arguments(std::string_view text) {
  if (!hides_call_) parts_.back().text += text;
}

void PartList::complete_call() {
  if (hides_call_) return;
  if (parts_.back().text.empty()) parts_.back().text = "{}";
  parts_.back().is_whole_call = true;
}

void PartList::break_call(std::string_view mark) {
  const auto call =
      std::ranges::find(parts_.rbegin(), parts_.rend(), AnswerPart::Kind::kCall, &AnswerPart::kind);
  if (!hides_call_ && std::exchange(call->is_whole_call, false)) call->text += mark;
}

}  // namespace moehub
