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
  // How many of `tokens`, from the first, could be pushed without straying.
  size_t would_allow(std::span<const Token> tokens);
  // The likely spelling of the text that the grammar forces next, which is often none.
  std::vector<Token> forced_tokens();
  bool has_strayed() const { return !position_; }
  // Finds the tokens that may come next. Returns the work: at most two steps for each byte of the vocabulary,
  // whatever the grammar.
  size_t find_allowed();
  // A TokenMask. Empty from a push() until find_allowed().
  std::span<const uint64_t> allowed() const { return allowed_; }

  // The mask for a position's draw, which is empty if all tokens take part. A mask would give the chance of
  // prose to a call. So where both a call and the value may begin, the first draw has none, and a token that
  // is not allowed is drawn again from those that begin no call.
  std::span<const uint64_t> mask_for(bool is_redraw) const;
  bool needs_redraw(Token drawn) const;
  // With the same seed, the point that is drawn would depend on the token that was refused.
  static Sampling for_redraw(Sampling sampling);

 private:
  struct Position {
    uint32_t state = 0;
    uint32_t top = 0;  // an index into `stack_`, or 0 if nothing is open
  };

  std::optional<Position> after(Position position, uint32_t symbol);
  std::optional<Position> after_token(std::optional<Position> position, Token token);
  size_t find_mask();
  std::optional<size_t> plain_characters_allowed(const TokenIndex& index) const;
  size_t allow_from(const auto& trie);

  Grammar grammar_;
  const Tokenizer& tokenizer_;
  std::optional<Position> position_{Position()};
  // Each entry links to the one below it, so trying a token changes none.
  std::vector<Position> stack_{1};
  std::vector<uint64_t> allowed_;
  std::vector<uint64_t> without_calls_;  // empty unless both a call and something else may begin
  bool shuns_calls_ = false;             // while that is being found
  bool has_shunned_ = false;
};

}  // namespace moehub
