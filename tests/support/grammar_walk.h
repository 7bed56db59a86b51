#pragma once

#include <random>
#include <vector>

#include "text/grammar/matcher.h"

namespace moehub {

inline std::vector<Token> allowed_by(Matcher& matcher) {
  matcher.find_allowed();
  const std::span<const uint64_t> mask = matcher.allowed();
  std::vector<Token> tokens;
  for (Token token = 0; token < 64 * mask.size(); ++token) {
    if ((mask[token / 64] >> token % 64 & 1) != 0) tokens.push_back(token);
  }
  return tokens;
}

// Allowed tokens, until there is none. It favours those that begin a tag or end something.
inline std::vector<Token> random_walk(const Grammar& grammar, const Tokenizer& tokenizer, std::mt19937& dice,
                                      size_t longest) {
  Matcher matcher(grammar, tokenizer);
  std::vector<Token> answer;
  while (answer.size() < longest) {
    const std::vector<Token> allowed = allowed_by(matcher);
    if (allowed.empty()) break;
    std::vector<Token> favoured;
    std::ranges::copy_if(allowed, std::back_inserter(favoured), [&](Token token) {
      const std::string_view bytes = tokenizer.bytes_of(token);
      return bytes.empty() || bytes.find_first_of("<\"]}") != bytes.npos;
    });
    const std::vector<Token>& choices = favoured.empty() || dice() % 2 == 0 ? allowed : favoured;
    answer.push_back(choices[dice() % choices.size()]);
    matcher.push(answer.back());
  }
  return answer;
}

}  // namespace moehub
