#include "text/answer_parts.h"

#include <algorithm>
#include <utility>

#include "text/syntax/syntax_reader.h"

namespace moehub {
namespace {

// Whether the text that a stop string cut off leaves it open if a call had more to come.
bool may_go_on_with_call(std::string_view cut) {
  const std::string_view rest = cut.substr(std::min(cut.find_first_not_of(kBlanks), cut.size()));
  return !cut.empty() && !rest.starts_with("</tool_call") && !rest.starts_with(']');
}

}  // namespace

AnswerParts::AnswerParts(AnswerFormat format)
    : format_(std::move(format)),
      list_(format_),
      reader_(format_.calls == CallSyntax::kHarmony ? read_harmony(format_, list_)
                                                    : read_tags(format_, list_)) {}

AnswerParts::~AnswerParts() = default;

void AnswerParts::push(Token token, const TextPiece& piece) {
  const auto marker = std::ranges::find(format_.markers, token, &AnswerFormat::Marker::token);
  const std::string_view name = marker != format_.markers.end() ? marker->name : std::string_view();
  const size_t bytes = text_read_ + piece.text.size() + piece.held_bytes + piece.cut.size() - text_made_;
  const size_t begin = std::exchange(offset_, offset_ + bytes + name.size());
  if (bytes == 0 && !name.empty() && piece.ends_within_character) list_.put_off_character(begin, name.size());
  list_.add_token({begin, offset_ + (piece.ends_within_character ? 1 : 0)});
  waiting_.push_back({text_made_ += bytes, name});
  read(piece.text);
  if (piece.finish == Finish::kNone) return;
  end(/*is_interrupted=*/piece.finish != Finish::kStop ||
      (format_.seals_calls() && may_go_on_with_call(piece.cut)));
  if (bytes == 0) list_.add_silent_ending(begin);
}

void AnswerParts::cut_short(std::string_view held) {
  read(held);
  end(/*is_interrupted=*/true);
}

void AnswerParts::end(bool is_interrupted) {
  if (reader_->is_in_reasoning()) reasoning_tokens_ += waiting_.size();
  waiting_.clear();
  if (is_interrupted) reader_->interrupt();
  reader_->end();
  list_.seal_call();
}

void AnswerParts::read(std::string_view text) {
  for (; !waiting_.empty(); waiting_.pop_front()) {
    WaitingToken& token = waiting_.front();
    const std::string_view own = text.substr(0, token.text_end - text_read_);
    token.has_reasoning |= reader_->is_in_reasoning();
    reader_->take_text(own);
    text.remove_prefix(own.size());
    text_read_ += own.size();
    if (text_read_ < token.text_end) return;
    if (!token.marker.empty()) reader_->take_control(token.marker);
    if (token.has_reasoning || reader_->is_in_reasoning()) ++reasoning_tokens_;
  }
}

std::vector<AnswerParts::Growth> AnswerParts::take_growth() {
  std::vector<Growth> growth;
  if (call_taken_ && *call_taken_ + 1 < parts_taken_) {
    const std::string_view mark = std::string_view(parts()[*call_taken_].text).substr(call_bytes_taken_);
    if (!mark.empty()) growth.push_back({*call_taken_, false, mark, {}});
  }
  if (parts_taken_ > 0) {
    const AnswerPart& last = parts()[parts_taken_ - 1];
    if (last.text.size() > bytes_taken_ || last.tokens.size() > tokens_taken_)
      growth.push_back({parts_taken_ - 1, false, std::string_view(last.text).substr(bytes_taken_),
                        std::span(last.tokens).subspan(tokens_taken_)});
  }
  for (; parts_taken_ < parts().size(); ++parts_taken_) {
    growth.push_back({parts_taken_, true, parts()[parts_taken_].text, parts()[parts_taken_].tokens});
    if (parts()[parts_taken_].kind == AnswerPart::Kind::kCall) call_taken_ = parts_taken_;
  }
  if (call_taken_) call_bytes_taken_ = parts()[*call_taken_].text.size();
  if (parts_taken_ > 0) {
    bytes_taken_ = parts().back().text.size();
    tokens_taken_ = parts().back().tokens.size();
  }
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
