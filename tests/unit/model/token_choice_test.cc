#include "model/token_choice.h"

#include <cmath>
#include <random>

#include <gmock/gmock.h>

namespace moehub {
namespace {

using testing::ElementsAre;

TEST(TokenChoice, LogprobsAreThoseOfFloatingPoint) {
  std::mt19937 random(1);
  for (const double spread : {0.01, 1.0, 3.0, 40.0}) {
    std::vector<int32_t> logits(152'000);
    double total = 0;
    for (int32_t& logit : logits) {
      logit = std::lround(std::normal_distribution(0.0, spread * 1024)(random));
      total += std::exp(logit / 1024.0);
    }
    const Extras extras{.top_logprobs = 1};
    const std::vector<Token> text{0, 5};
    std::vector<uint32_t> words;
    TokenChoice().append_entry(logits, {&extras, text, 2}, 1, nullptr, words);
    ASSERT_THAT(words,
                ElementsAre(testing::_, std::ranges::max_element(logits) - logits.begin(), testing::_, 5));
    EXPECT_NEAR(static_cast<int32_t>(words[0]) / 65536.0, logits[5] / 1024.0 - std::log(total), 2e-4);
  }
}

TEST(TokenChoice, SteersTheChoiceButNotTheScores) {
  const Extras extras{.presence_penalty = 1 << 16,
                      .frequency_penalty = 1 << 15,
                      .repetition_penalty = 2 << 16,
                      .biases = {{1, -(3 << 16)}, {4, 1 << 16}},
                      .top_logprobs = 2};
  const std::vector<Token> text{0, 1, 2, 2, 3, 3};  // the prompt is the first three
  TokenChoice choice;
  for (int repeat = 0; repeat < 2; ++repeat) {
    std::vector<int32_t> logits(5, 2048);
    std::vector<uint32_t> words;
    choice.append_entry(logits, {&extras, text, 3}, 6, [](std::span<int32_t>) { return 4; }, words);
    EXPECT_THAT(logits, ElementsAre(1024, -2048, -512, -1024, 3072));
    const uint32_t fifth = words[0];
    EXPECT_NEAR(static_cast<int32_t>(fifth) / 65536.0, std::log(0.2), 1e-4);
    EXPECT_THAT(words, ElementsAre(fifth, 0, fifth, 1, fifth, 4));
  }
}

}  // namespace
}  // namespace moehub
