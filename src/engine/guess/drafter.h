#pragma once

#include <array>
#include <span>
#include <vector>

#include "protocol/guesses.h"

namespace moehub {

class Matcher;

// What a guess is made from.
struct GuessBasis {
  std::span<const Token> text;  // the stream's, as far as it is at hand
  uint32_t room = 0;            // for guessed tokens
  Matcher* grammar = nullptr;   // after `text`, and left so
};

// Takes the place of every Drafter, so that tests decide which guesses are right.
class ScriptedGuesses {
 public:
  virtual ~ScriptedGuesses() = default;
  virtual std::vector<Token> guess(const GuessBasis& basis) = 0;
};

// Guesses that one stream goes on with the text that its grammar forces, or as it did where its last tokens
// came before. It learns how often that holds for this stream, also from the guesses that were not worth a
// row.
class Drafter {
 public:
  // As many tokens as are worth their price. From call to call the text only grows.
  std::vector<Token> guess(const GuessBasis& basis, const GuessPrices& prices,
                           ScriptedGuesses* script = nullptr);

 private:
  // The text's last `length` tokens also come just before `next`.
  struct Match {
    uint32_t next = 0;
    uint32_t length = 0;
    bool is_disputed = false;  // a match as long goes on otherwise
  };
  struct Record {
    float hits = 0;
    float expected = 0;  // of a usual stream
  };

  static Match longest_match(std::span<const Token> text);
  void learn(std::span<const Token> text);
  float chance(uint32_t matched, bool is_disputed) const;

  Match match_;
  uint32_t matched_at_ = 0;        // the text's size
  std::array<Record, 2> records_;  // of short matches, and of long ones
};

}  // namespace moehub
