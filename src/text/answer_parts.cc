#include "text/answer_parts.h"

#include <algorithm>

#include "text/syntax/syntax_reader.h"

namespace moehub {

AnswerParts::AnswerParts(AnswerFormat format)
    : format_(std::move(format)),
      list_(format_.shows_one_call),
      reader_(format_.calls == CallSyntax::kHarmony ? read_harmony(format_, list_)
                                                    : read_tags(format_, list_)) {}

AnswerParts::~AnswerParts() = default;

void AnswerParts::push(Token token, const TextPiece& piece) {
  const auto marker = std::ranges::find(format_.markers, token, &AnswerFormat::Marker::token);
  if (marker != format_.markers.end())
    markers_.push_back({bytes_read_ + piece.text.size() + piece.held_bytes, marker->name});
  const bool was_reasoning = reader_->is_in_reasoning();
  read(piece.text);
  if (was_reasoning || reader_->is_in_reasoning()) ++reasoning_tokens_;
  if (piece.finish != Finish::kNone) reader_->end();
  list_.count_token();
}

void AnswerParts::cut_short(std::string_view held) {
  read(held);
  reader_->end();
}

void AnswerParts::read(std::string_view text) {
  for (; !markers_.empty() && markers_.front().offset <= bytes_read_ + text.size(); markers_.pop_front()) {
    const size_t before = markers_.front().offset - std::min(markers_.front().offset, bytes_read_);
    reader_->take_text(text.substr(0, before));
    reader_->take_control(markers_.front().name);
    text.remove_prefix(before);
    bytes_read_ += before;
  }
  reader_->take_text(text);
  bytes_read_ += text.size();
}

std::vector<AnswerParts::Growth> AnswerParts::take_growth() {
  std::vector<Growth> growth;
  if (parts_taken_ > 0 && parts()[parts_taken_ - 1].text.size() > bytes_taken_)
    growth.push_back(
        {parts_taken_ - 1, false, std::string_view(parts()[parts_taken_ - 1].text).substr(bytes_taken_)});
  for (; parts_taken_ < parts().size(); ++parts_taken_)
    growth.push_back({parts_taken_, true, parts()[parts_taken_].text});
  if (parts_taken_ > 0) bytes_taken_ = parts().back().text.size();
  return growth;
}

bool AnswerParts::asks_for_tools() const {
  const auto is_call = [](const AnswerPart& part) { return part.kind == AnswerPart::Kind::kCall; };
  return std::ranges::any_of(parts(), is_call) && std::ranges::all_of(parts(), [&](const AnswerPart& part) {
           return !is_call(part) || part.is_whole_call;
         });
}

std::unique_ptr<AnswerParts> read_parts(const AnswerFormat& format, AnswerText text,
                                        std::span<const Token> tokens, bool has_ended) {
  auto parts = std::make_unique<AnswerParts>(format);
  TextPiece piece;
  for (const Token token : tokens) parts->push(token, piece = text.push(token));
  if (has_ended && piece.finish == Finish::kNone) parts->cut_short(text.held());
  return parts;
}

}  // namespace moehub
