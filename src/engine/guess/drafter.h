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
  uint32_t prompt_length = 0;   // the part of `text` that is the prompt's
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
  // Other matches that are as long.
  enum class Rivals : uint8_t { kNone, kAgree, kDiffer };
  // The text's last `length` tokens also come just before `next`.
  struct Match {
    uint32_t next = 0;
    uint32_t length = 0;
    Rivals rivals = Rivals::kNone;
    bool is_in_prompt = false;

    float usual_chance() const;
    // Once the text has followed it for another token.
    Match longer() const {
      return {next + 1, length + 1, rivals == Rivals::kAgree ? rivals : Rivals::kNone, is_in_prompt};
    }
  };
  struct Record {
    float hits = 0;
    float expected = 0;  // of a usual stream
  };

  static Match longest_match(std::span<const Token> text);
  void learn(std::span<const Token> text);
  float chance(const Match& match) const;

  Match match_;
  uint32_t matched_at_ = 0;        // the text's size
  std::array<Record, 2> records_;  // of short matches, and of long ones
};

}  // namespace moehub
