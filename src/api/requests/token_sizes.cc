#include "api/requests/token_sizes.h"

namespace moehub {
namespace {

constexpr size_t kEscapeBytes = std::string_view(R"(\u0000)").size();
// The fields around a token's name, with its logprob.
constexpr size_t kScoreFieldsBytes = 80;

// Inside a JSON string, even one in ASCII.
size_t most_bytes_for(uint8_t byte) {
  if (byte == '"' || byte == '\\' || byte == '\n') return 2;
  return byte >= ' ' && byte <= '~' ? 1 : kEscapeBytes;
}

}  // namespace

TokenSizes::TokenSizes(const Tokenizer& tokenizer) : tokenizer_(tokenizer), escaped_(tokenizer.size()) {
  for (Token token = 0; token < tokenizer.size(); ++token)
    escaped_[token] = of_string(tokenizer.bytes_of(token));
}

size_t TokenSizes::of_string(std::string_view text) {
  size_t bytes = 0;
  for (const uint8_t byte : text) bytes += most_bytes_for(byte);
  return bytes;
}

size_t TokenSizes::of_text(std::span<const Token> tokens) const {
  size_t bytes = tokens.size() * kIdBytes;
  for (const Token token : tokens) bytes += escaped_[token];
  return bytes;
}

// A list has the token's name and its bytes as numbers, and an object can have the name twice.
size_t TokenSizes::of_score(Token token) const {
  if (token >= escaped_.size()) return kScoreFieldsBytes;
  return kScoreFieldsBytes + 2 * size_t{escaped_[token]} + 3 * tokenizer_.bytes_of(token).size();
}

}  // namespace moehub
