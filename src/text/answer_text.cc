#include "text/answer_text.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "text/utf8.h"

namespace moehub {

AnswerText::StopMatcher::StopMatcher(std::string stop) : text(std::move(stop)), fallback(text.size()) {
  for (size_t i = 1; i < text.size(); ++i) {
    advance(text[i]);
    fallback[i] = matched;
  }
  matched = 0;
}

bool AnswerText::StopMatcher::advance(char byte) {
  while (matched > 0 && (matched == text.size() || text[matched] != byte)) matched = fallback[matched - 1];
  if (text[matched] == byte) ++matched;
  return matched == text.size();
}

AnswerText::AnswerText(const Tokenizer* tokenizer, const TokenLimits& limits, const Generation& generation)
    : tokenizer_(tokenizer),
      limits_(limits),
      ignore_eos_(generation.ignore_eos),
      tokens_left_(generation.max_tokens),
      headers_(generation) {
  for (const std::string& stop : generation.stop) {
    if (tokenizer != nullptr && !stop.empty()) stops_.emplace_back(stop);
  }
}

TextPiece AnswerText::push(Token token) {
  const Finish finish = count(token);
  if (tokenizer_ == nullptr) return {{}, finish};
  MOEHUB_CHECK(token < tokenizer_->size());

  if (finish != Finish::kStop) partial_character_ += tokenizer_->bytes_of(token);
  std::string characters;
  partial_character_.erase(0, append_valid_utf8(partial_character_, finish == Finish::kNone, characters));
  if (std::string cut = hold_until_stop(characters); !cut.empty()) {
    partial_character_.clear();
    return {.text = flush(), .finish = Finish::kStop, .cut = std::move(cut)};
  }
  if (finish != Finish::kNone) return {flush(), finish};

  const bool begins_afresh = headers_.take_token(token);
  size_t undecided = headers_.undecided();
  for (StopMatcher& stop : stops_) {
    if (begins_afresh) stop.matched = 0;
    undecided = std::max<size_t>(undecided, stop.matched);
  }
  TextPiece piece{held_.substr(0, held_.size() - undecided), Finish::kNone, undecided};
  piece.ends_within_character = !partial_character_.empty();
  held_.erase(0, piece.text.size());
  return piece;
}

Finish AnswerText::push_for_finish(Token token) { return stops_.empty() ? count(token) : push(token).finish; }

std::string AnswerText::flush() {
  append_valid_utf8(std::exchange(partial_character_, {}), /*more_may_follow=*/false, held_);
  for (StopMatcher& stop : stops_) stop.matched = 0;
  return std::exchange(held_, {});
}

Finish AnswerText::count(Token token) {
  if (tokens_left_ > 0) --tokens_left_;
  if (ends_answer(token)) return Finish::kStop;
  return tokens_left_ == 0 ? Finish::kLength : Finish::kNone;
}

// Adds to the held text. If that completes any stop string, cuts it where the earliest one starts, and
// returns what it cut off.
std::string AnswerText::hold_until_stop(std::string_view text) {
  size_t cut = std::string::npos;
  for (const char byte : text) {
    held_ += byte;
    for (size_t at = held_.size() - headers_.take_byte(byte); at < held_.size(); ++at) {
      for (StopMatcher& stop : stops_) {
        if (stop.advance(held_[at])) cut = std::min(cut, at + 1 - stop.text.size());
      }
    }
  }
  if (cut == std::string::npos) return {};
  std::string rest = held_.substr(cut);
  held_.resize(cut);
  return rest;
}

}  // namespace moehub
