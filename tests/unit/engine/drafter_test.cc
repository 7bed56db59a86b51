#include "engine/guess/drafter.h"

#include <cmath>
#include <numeric>
#include <random>

#include <gtest/gtest.h>

#include "engine/guess/prices.h"
#include "model/presets.h"
#include "plan/planner.h"
#include "support/value_or_call.h"
#include "text/grammar/matcher.h"

namespace moehub {
namespace {

GuessPrices rising_by(float step) {
  GuessPrices prices;
  while (prices.size() < kMostGuessedTokens) prices.push_back(1 + step * (prices.size() + 1));
  return prices;
}

// The tokens 0 to 99, and then the first `repeated` again.
std::vector<Token> text_repeating(uint32_t repeated) {
  std::vector<Token> text(100 + repeated);
  std::iota(text.begin(), text.begin() + 100, 0);
  std::iota(text.begin() + 100, text.end(), 0);
  return text;
}

size_t guessed(uint32_t repeated, float step, uint32_t room = kMostGuessedTokens) {
  const std::vector<Token> tokens = Drafter().guess({text_repeating(repeated), room}, rising_by(step));
  for (size_t index = 0; index < tokens.size(); ++index) EXPECT_EQ(tokens[index], repeated + index);
  return tokens.size();
}

TEST(Drafter, GuessesMoreAfterALongerMatchAndAtALowerPrice) {
  EXPECT_EQ(guessed(0, 0.01), 0);
  EXPECT_GT(guessed(2, 0.01), guessed(2, 0.2));
  EXPECT_GT(guessed(2, 0.2), 0);
  EXPECT_EQ(guessed(2, 0.6), 0);
  EXPECT_EQ(guessed(40, 0.2), kMostGuessedTokens);
  EXPECT_EQ(guessed(40, 0.2, 3), 3);
}

TEST(Drafter, GivesUpOnAStreamWhoseMatchesLeadNowhere) {
  std::mt19937 random(1);
  std::vector<Token> text;
  Drafter drafter;
  size_t early = 0;
  size_t late = 0;
  while (text.size() < 1000) {
    text.push_back(random() % 200);
    (text.size() < 200 ? early : late) += drafter.guess({text, kMostGuessedTokens}, rising_by(0.2)).size();
  }
  EXPECT_GT(early, 0);
  EXPECT_LT(late, 25);
}

TEST(Drafter, GuessesWhatAGrammarForcesAndNothingThatItForbids) {
  const Tokenizer& tokenizer = *Tokenizer::synthetic();
  const std::string value = "the only value that there is";
  const Demands demands{.text =
                            Demands::Schema{"schema", jinja::from_json(R"({"const": ")" + value + "\"}")}};
  const Generation generation{
      .extras =
          Extras{.grammar = *answer_grammar(demands, {}, tokenizer, {.eos_token = tokenizer.eos_token()})}};
  const std::unique_ptr<Matcher> matcher = Matcher::of(generation, &tokenizer);
  // What followed its last token before is forbidden now.
  std::vector<Token> text = tokenizer.encode("\"9999");
  const Token quote = *std::ranges::find(text, "\"", [&](Token it) { return tokenizer.bytes_of(it); });
  text.push_back(quote);
  matcher->push(quote);
  std::string spelled;
  for (const Token token : Drafter().guess({text, kMostGuessedTokens, matcher.get()}, rising_by(0.1)))
    spelled += tokenizer.bytes_of(token);
  EXPECT_TRUE(spelled.starts_with("the only") && value.starts_with(spelled)) << spelled;
}

class Prices : public testing::Test {
 protected:
  float price_of_one(uint32_t streams, Micros round_trip_us) {
    const GuessPrices prices = pricer_.prices({streams, 1, 1000, round_trip_us});
    return prices.empty() ? 2 : prices.front();
  }

  ModelConfig model_ = *find_preset("medium");
  Layout layout_ = make_layout({LayoutKind::kMixed, 1, 4}, model_);
  Settings settings_;
  GuessPricer pricer_{model_, layout_, settings_};
};

TEST_F(Prices, RiseWithTheLoadAndFallWithTheRoundTrips) {
  EXPECT_LT(price_of_one(1, 0), price_of_one(8, 0));
  EXPECT_EQ(price_of_one(4000, 0), 2);
  const float near = price_of_one(1, 0);
  pricer_.note_batch(0, 110 * kMillisecond);
  EXPECT_LT(price_of_one(1, 2 * kMillisecond) - 1, (near - 1) / 4);
}

TEST_F(Prices, FollowTheStepsWhereTheRoundTripsMislead) {
  price_of_one(1, 2 * kMillisecond);
  pricer_.note_batch(0, 10 * kMillisecond);
  EXPECT_LT(price_of_one(1, 2 * kMillisecond), 1.05);
  for (int step = 0; step < 40; ++step) {
    pricer_.note_batch(step % 2, (10 + 5 * (step % 2)) * kMillisecond);
    price_of_one(1, 2 * kMillisecond);
  }
  // A price is a power of the ratio of the times.
  EXPECT_NEAR(std::pow(price_of_one(1, 2 * kMillisecond), 1 / 1.5), 1.5, 0.15);
}

}  // namespace
}  // namespace moehub
