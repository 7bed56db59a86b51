#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/answer_layout.h"
#include "text/tokenizer.h"
#include "text/utf8.h"

namespace moehub {

// Collects the words of a stream that has scores, and writes them as OpenAI's APIs do. The arguments of the
// constructor must outlive it.
class Logprobs {
 public:
  Logprobs(const Tokenizer& tokenizer, const Generation& generation);

  // Takes the record's next words, and returns the answer's tokens that they complete.
  std::vector<Token> add(std::span<const uint32_t> words);
  size_t words() const { return words_.size(); }

  // Goes through the text up to that token of the answer, which append_object() would otherwise do all at
  // once.
  void count_characters(uint32_t end) const;
  // For the answer's tokens [first, end). A completion's object, which from 0 also has an echoed prompt.
  void append_object(uint32_t first, uint32_t end, std::string& out) const;
  // The list of a chat or a response.
  void append_list(uint32_t first, uint32_t end, std::string& out) const;
  void append_list(std::span<const uint32_t> indexes, std::string& out) const;
  // For that token of the answer. Every other word is a token.
  std::span<const uint32_t> entry_of(uint32_t index) const {
    return entry_at(layout_.prompt_length() + index);
  }

 private:
  void append_listed(uint32_t index, std::string& out) const;
  std::span<const uint32_t> entry_at(uint32_t position) const;
  Token token_at(uint32_t position) const;
  // Words come from other machines, so an id may be anything.
  std::string_view bytes_of(Token token) const {
    return token < tokenizer_.size() ? tokenizer_.bytes_of(token) : "";
  }
  std::string name_of(Token token) const;
  void append_top_object(std::span<const uint32_t> entry, std::string& out) const;
  void append_fields(Token token, uint32_t logprob, std::string& out) const;

  const Tokenizer& tokenizer_;
  const Generation& generation_;
  AnswerLayout layout_;
  uint32_t first_shown_;
  std::vector<uint32_t> words_;
  mutable CharacterCounter characters_;
  mutable std::vector<uint32_t> offsets_;  // in characters, for each position from first_shown_
};

}  // namespace moehub
