#pragma once

#include <algorithm>
#include <random>
#include <vector>

#include "engine/guess/drafter.h"

namespace moehub {

// A drafter that knows the answers. Its guesses have any length, and go wrong at any place or not at all.
class KnownAnswers final : public ScriptedGuesses {
 public:
  KnownAnswers(uint32_t vocabulary, uint64_t seed) : vocabulary_(vocabulary), random_(seed) {}

  void add(std::vector<Token> prompt, std::span<const Token> answer) {
    prompt.insert(prompt.end(), answer.begin(), answer.end());
    texts_.push_back(std::move(prompt));
  }

  std::vector<Token> guess(const GuessBasis& basis) override {
    const auto known = std::ranges::find_if(texts_, [&](const std::vector<Token>& text) {
      return text.size() > basis.text.size() &&
             std::ranges::equal(basis.text, std::span(text).first(basis.text.size()));
    });
    const uint32_t longest = random_() % 4 == 0 ? kMostGuessedTokens : 3;
    std::vector<Token> tokens(std::min<size_t>(basis.room, random_() % (longest + 1)));
    for (size_t position = basis.text.size(); Token & token : tokens) {
      const bool is_right =
          known != texts_.end() && position < known->size() && random_() % (longest + 1) > 0;
      token = is_right ? (*known)[position] : random_() % vocabulary_;
      ++position;
    }
    return tokens;
  }

 private:
  uint32_t vocabulary_;
  std::mt19937_64 random_;
  std::vector<std::vector<Token>> texts_;
};

}  // namespace moehub
