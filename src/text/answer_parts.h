#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "text/answer_text.h"
#include "text/chat_format.h"
#include "text/syntax/part_list.h"

namespace moehub {

class SyntaxReader;

// Splits an answer into reasoning, text and calls as its tokens come. What it gives depends only on the
// format and on the tokens so far, so every replay agrees with the first reading and with the whole answer.
class AnswerParts {
 public:
  struct Growth {
    size_t part = 0;
    bool is_new = false;
    // These are valid until the next token.
    std::string_view text;
    std::span<const uint32_t> tokens;
  };

  explicit AnswerParts(AnswerFormat format);
  ~AnswerParts();

  // `piece` is what AnswerText made of the token.
  void push(Token token, const TextPiece& piece);
  // For an answer that no token finished. Gives up what was held back, then `held`, which AnswerText holds.
  void cut_short(std::string_view held);
  // What the parts have gained since the last call, in order.
  std::vector<Growth> take_growth();

  // Only the last one grows, and none is taken back.
  const std::vector<AnswerPart>& parts() const { return list_.parts(); }
  uint32_t reasoning_tokens() const { return reasoning_tokens_; }
  // It has calls, and the model wrote each to its end.
  bool asks_for_tools() const;

 private:
  // A token waits for its text and that before it, which AnswerText may hold as the start of a stop string.
  struct WaitingToken {
    size_t text_end = 0;
    std::string_view marker;
    bool has_reasoning = false;
  };

  void read(std::string_view text);
  void end(bool is_interrupted);

  const AnswerFormat format_;
  PartList list_;
  std::unique_ptr<SyntaxReader> reader_;
  std::deque<WaitingToken> waiting_;
  size_t text_made_ = 0;
  size_t text_read_ = 0;
  size_t offset_ = 0;  // as PartList counts, after the last token
  uint32_t reasoning_tokens_ = 0;
  size_t parts_taken_ = 0;
  // Of the last of those.
  size_t bytes_taken_ = 0;
  size_t tokens_taken_ = 0;
  std::optional<size_t> call_taken_;  // the last, which Slips::kMarked can mark after text has followed
  size_t call_bytes_taken_ = 0;
};

// From the start. `has_ended` is true unless more tokens may come.
std::unique_ptr<AnswerParts> read_parts(const AnswerFormat& format, AnswerText text,
                                        std::span<const Token> tokens, bool has_ended);

}  // namespace moehub
