#pragma once

#include <bitset>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "base/ids.h"
#include "text/grammar/characters.h"

namespace moehub {

// Bit `id % 64` of word `id / 64` is set if that token may come next.
using TokenMask = std::vector<uint64_t>;

inline void allow(TokenMask& mask, Token token) { mask[token / 64] |= uint64_t{1} << token % 64; }

// A vocabulary, arranged for finding the tokens that a grammar allows. Most tokens are plain: whole
// characters that end no string and begin no tag. Where a grammar takes all such characters alike, as in a
// string, their mask is ready made.
struct TokenIndex {
  // A trie in depth-first order. A token with the same bytes as another has a node of its own.
  struct Node {
    static constexpr Token kNoToken = UINT32_MAX;

    uint8_t byte = 0;
    uint32_t depth = 0;  // bytes before this one
    uint32_t end = 0;    // of its subtree
    Token token = kNoToken;
  };
  using Trie = std::vector<Node>;

  explicit TokenIndex(std::span<const std::string> token_bytes);

  std::vector<Spelling> plain_characters;
  Trie plain;
  Trie others;
  std::vector<TokenMask> plain_up_to;  // by the most characters; the last has all
  std::bitset<256> bytes_with_a_token;
};

}  // namespace moehub
