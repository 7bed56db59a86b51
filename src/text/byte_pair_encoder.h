#pragma once

#include <array>
#include <bitset>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include <boost/unordered/unordered_flat_map.hpp>

#include "base/ids.h"

struct re_pattern_buffer;

namespace moehub {

// Byte-level BPE, as Hugging Face's `tokenizers` does it. Thread-safe once filled in.
class BytePairEncoder {
 public:
  // Hugging Face's knows the marks of Unicode 9.
  enum class Nfc : uint8_t { kNone, kUnicode9, kUnicode15 };

  // False if Oniguruma, which is Hugging Face's engine too, cannot compile it.
  [[nodiscard]] bool set_word_pattern(std::string_view pattern);
  void compose_characters(Nfc nfc) { nfc_ = nfc; }
  void add_byte(uint8_t byte, Token token) { byte_tokens_[byte] = token; }
  // The most urgent first.
  void add_merge(Token left, Token right, Token merged);
  // A word that is exactly this is that token, whatever the merges would make of it.
  void add_word(const std::string& bytes, Token token) { words_[bytes] = token; }
  // Cut out of a text wherever it stands, before anything else is done.
  void add_literal(const std::string& text, Token token);

  // `text` is valid UTF-8. A byte that has no token is dropped.
  std::vector<Token> encode(std::string_view text) const;

 private:
  struct Merge {
    uint32_t rank = 0;
    Token token = 0;
  };
  class WordMerger;

  void encode_words(std::string_view text, std::vector<Token>& out) const;

  std::shared_ptr<re_pattern_buffer> word_pattern_;
  Nfc nfc_ = Nfc::kNone;
  std::array<std::optional<Token>, 256> byte_tokens_;
  boost::unordered_flat_map<uint64_t, Merge> merges_;
  uint32_t next_rank_ = 0;
  boost::unordered_flat_map<std::string, Token> words_;
  std::map<std::string, Token, std::less<>> literals_;
  std::set<size_t, std::greater<>> literal_lengths_;
  std::bitset<256> literal_starts_;
};

}  // namespace moehub
