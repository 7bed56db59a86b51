#pragma once

#include <string>
#include <vector>

#include "base/request.h"
#include "text/message_headers.h"
#include "text/token_limits.h"
#include "text/tokenizer.h"

namespace moehub {

struct TextPiece {
  // Valid UTF-8; empty while a character or a possible stop string is unfinished.
  std::string text;
  // kNone, kStop or kLength. The token that ends an answer belongs to it.
  Finish finish = Finish::kNone;
  size_t held_bytes = 0;  // after `text`, as the possible start of a stop string
  std::string cut;        // after `text`, from the stop string on
  bool ends_within_character = false;
};

// Turns an answer's tokens into text as they come, and says when the answer is over. The pieces depend on the
// tokens alone, so every replay cuts alike. Neither an end token nor a stop string appears in the text.
class AnswerText {
 public:
  // Keeps only `tokenizer`, which must outlive this. If it is null there is no text and no stop string.
  AnswerText(const Tokenizer* tokenizer, const TokenLimits& limits, const Generation& generation);

  // Takes the answer's next token, from index 0, until one finishes it; that piece has all the remaining
  // text.
  TextPiece push(Token token);
  // Instead of push(), for a caller that never wants text: two comparisons unless there are stop strings.
  Finish push_for_finish(Token token);
  // The text still held back, for an answer that was cut short.
  std::string flush();
  // The same without an unfinished character: what might have been the start of a stop string.
  const std::string& held() const { return held_; }
  bool ignores_eos() const { return ignore_eos_; }

 private:
  // Knuth-Morris-Pratt, so that a token costs the same however long the stop string is.
  struct StopMatcher {
    explicit StopMatcher(std::string stop);
    // True when `byte` completes the stop string.
    bool advance(char byte);

    std::string text;
    std::vector<uint32_t> fallback;
    uint32_t matched = 0;
  };

  bool ends_answer(Token token) const { return !ignore_eos_ && limits_.ends_answer(token); }
  Finish count(Token token);
  std::string hold_until_stop(std::string_view text);

  const Tokenizer* tokenizer_;
  TokenLimits limits_;
  bool ignore_eos_;
  uint32_t tokens_left_;
  std::vector<StopMatcher> stops_;
  HeaderSkipper headers_;
  std::string partial_character_;
  std::string held_;
};

}  // namespace moehub
