#pragma once

#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "base/result.h"

namespace sentencepiece {
class SentencePieceProcessor;
}

namespace moehub {

// SentencePiece with byte fallback: decode(encode(text)) is the text, for any UTF-8. Immutable, so
// thread-safe.
class Tokenizer {
 public:
  // From the contents of a tokenizer.model file. Refuses a model that alters the text that it encodes.
  static Result<std::shared_ptr<const Tokenizer>> load(std::string_view serialized);
  // The one that `moehub synth` writes, without a folder.
  static std::shared_ptr<const Tokenizer> synthetic();

  // Adds no start or end token, and no text can yield one.
  std::vector<Token> encode(std::string_view text) const;
  // Valid UTF-8: bytes that form no character become U+FFFD. Every token must be below size().
  std::string decode(std::span<const Token> tokens) const;

  // What one token adds to a text: maybe part of a character, or nothing for a control token.
  std::string_view bytes_of(Token token) const { return token_bytes_[token]; }
  // A text of n bytes has at least n / longest_token_bytes() tokens.
  size_t longest_token_bytes() const { return longest_token_bytes_; }
  uint32_t size() const { return token_bytes_.size(); }
  Token eos_token() const;

 private:
  Tokenizer() = default;

  std::shared_ptr<sentencepiece::SentencePieceProcessor> processor_;
  std::vector<std::string> token_bytes_;
  std::vector<Token> space_mark_tokens_;
  size_t longest_token_bytes_ = 1;
};

}  // namespace moehub
