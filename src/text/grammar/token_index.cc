#include "text/grammar/token_index.h"

#include <algorithm>

#include "text/utf8.h"

namespace moehub {
namespace {

// Longer tokens are few, and each length costs a mask.
constexpr size_t kMostPlainCharacters = 32;

TokenIndex::Trie trie_of(std::vector<Token> tokens, std::span<const std::string> token_bytes) {
  std::ranges::sort(tokens, {}, [&](Token token) -> const std::string& { return token_bytes[token]; });
  TokenIndex::Trie trie;
  std::vector<uint32_t> path;
  const auto close_down_to = [&](size_t depth) {
    for (; path.size() > depth; path.pop_back()) trie[path.back()].end = trie.size();
  };
  std::string_view previous;
  for (const Token token : tokens) {
    const std::string_view bytes = token_bytes[token];
    const size_t shared = std::ranges::mismatch(bytes, previous).in1 - bytes.begin();
    close_down_to(std::min(shared, bytes.size() - 1));
    for (uint32_t depth = path.size(); depth < bytes.size(); ++depth) {
      path.push_back(trie.size());
      trie.push_back({.byte = static_cast<uint8_t>(bytes[depth]), .depth = depth});
    }
    trie.back().token = token;
    previous = bytes;
  }
  close_down_to(0);
  return trie;
}

}  // namespace

TokenIndex::TokenIndex(std::span<const std::string> token_bytes)
    : plain_up_to(kMostPlainCharacters + 1, TokenMask((token_bytes.size() + 63) / 64)) {
  Characters special = escaped_in_json();
  special.push_back({'<', '<'});
  plain_characters = utf8_spellings(complement_of(special));
  const auto is_special = [&](uint8_t byte) {
    return std::ranges::any_of(special,
                               [byte](Interval each) { return each.first <= byte && byte <= each.last; });
  };
  std::vector<Token> plain_tokens;
  std::vector<Token> other_tokens;
  for (Token token = 0; token < token_bytes.size(); ++token) {
    const std::string& bytes = token_bytes[token];
    if (bytes.empty()) continue;
    if (bytes.size() == 1) bytes_with_a_token.set(static_cast<uint8_t>(bytes[0]));
    const size_t characters = std::ranges::count_if(bytes, [](char byte) { return (byte & 0xC0) != 0x80; });
    const bool is_plain = characters <= kMostPlainCharacters && std::ranges::none_of(bytes, is_special) &&
                          valid_utf8(bytes) == bytes;
    (is_plain ? plain_tokens : other_tokens).push_back(token);
    for (size_t most = characters; is_plain && most <= kMostPlainCharacters; ++most)
      allow(plain_up_to[most], token);
  }
  plain = trie_of(std::move(plain_tokens), token_bytes);
  others = trie_of(std::move(other_tokens), token_bytes);
}

}  // namespace moehub
