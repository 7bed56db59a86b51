#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "base/request.h"
#include "text/grammar/grammar.h"
#include "text/tokenizer.h"

namespace moehub {

// Follows one answer through its grammar. What it allows depends only on the grammar, the vocabulary and the
// tokens so far, so a new driver needs no more than the saved stream.
class Matcher {
 public:
  // Null if the answer is free. `generation` has passed check_generation; `tokenizer` must outlive this.
  static std::unique_ptr<Matcher> of(const Generation& generation, const Tokenizer* tokenizer);
  Matcher(Grammar grammar, const Tokenizer& tokenizer);

  // After a token that was not allowed, none is.
  void push(Token token);
  bool has_strayed() const { return !position_; }
  // Finds the tokens that may come next. Returns the work: at most a step for each byte of the vocabulary,
  // whatever the grammar.
  size_t find_allowed();
  // A TokenMask. Empty from a push() until find_allowed().
  std::span<const uint64_t> allowed() const { return allowed_; }

 private:
  struct Position {
    uint32_t state = 0;
    uint32_t top = 0;  // an index into `stack_`, or 0 if nothing is open
  };

  std::optional<Position> after(Position position, uint32_t symbol);
  std::optional<size_t> plain_characters_allowed(const TokenIndex& index) const;
  size_t allow_from(const auto& trie);

  Grammar grammar_;
  const Tokenizer& tokenizer_;
  std::optional<Position> position_{Position()};
  // Each entry links to the one below it, so trying a token changes none.
  std::vector<Position> stack_{1};
  std::vector<uint64_t> allowed_;
};

}  // namespace moehub
