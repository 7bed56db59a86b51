#include "api/shapes/truncation.h"

#include <map>

#include <gmock/gmock.h>
#include <nlohmann/json.hpp>

#include "api/shapes/generations.h"

namespace moehub {
namespace {

using testing::ElementsAre;

// An item is the first letter of its role, or c for a call. In the result, one that was dropped is a dot.
std::vector<std::string> truncations_of(std::string_view script) {
  const std::map<char, std::string> roles{
      {'s', "system"}, {'u', "user"}, {'a', "assistant"}, {'c', "assistant"}, {'t', "tool"}};
  std::vector<Turn> items;
  for (const char kind : script)
    items.push_back({roles.at(kind),
                     std::to_string(items.size()),
                     {.calls = std::vector<ToolCall>(kind == 'c' ? 1 : 0)}});
  const Shortenings truncations(items, /*drops_any=*/true);
  std::vector<std::string> told(truncations.count(), std::string(script.size(), '.'));
  for (size_t i = 0; i < told.size(); ++i) {
    for (const Turn& item : truncations.at(i))
      told[i][std::stoul(item.content)] = script[std::stoul(item.content)];
  }
  return told;
}

TEST(Truncations, DropExchangesAndThenRoundsButNoLeadingSystemMessage) {
  EXPECT_THAT(truncations_of("ssuctauaccttact"),
              ElementsAre("ssuctauaccttact", "ss....uaccttact", "ss....u.....act"));
  EXPECT_THAT(truncations_of("uctscts"), ElementsAre("uctscts", "u...cts"));
  EXPECT_THAT(truncations_of("s"), ElementsAre("s"));
  EXPECT_THAT(truncations_of("ctct"), ElementsAre("ctct", "..ct"));
}

TEST(Truncations, KeepTheSystemMessagesThatFollowTheLastQuestion) {
  EXPECT_THAT(truncations_of("usaussctsct"), ElementsAre("usaussctsct", "...ussctsct", "...uss...ct"));
}

TEST(Truncations, KeepTheSystemMessagesBeforeAQuestionWithIt) {
  EXPECT_THAT(truncations_of("suasuassuctct"),
              ElementsAre("suasuassuctct", "s..suassuctct", "s.....ssuctct", "s.....ssu..ct"));
}

TEST(Truncations, NeverPartAResultFromItsCall) {
  EXPECT_THAT(truncations_of("ucutau"), ElementsAre("ucutau", ".....u"));
  EXPECT_THAT(truncations_of("ucctatct"), ElementsAre("ucctatct", "u.....ct"));
}

TEST(Truncations, AnEndlessChainHandsOnNoMoreThanAContextHolds) {
  const Tokenizer& tokenizer = *Tokenizer::synthetic();
  TokenLimits limits;
  limits.vocabulary = tokenizer.size();
  limits.context_limit = 400;
  const nlohmann::json body{{"input", "Hi"}, {"truncation", "auto"}, {"max_output_tokens", 300}};
  Recalled recalled;
  std::vector<size_t> sizes;
  for (int round = 0; round < 200; ++round) {
    const Presentation saved =
        parse_body(Shape::kResponse, body, {tokenizer, limits}, recalled).value().presentation;
    std::vector<Turn>& turns = recalled["previous_response_id"];
    turns.push_back({"user", "Hi"});
    if (!saved.handed_on.empty()) turns = saved.handed_on;
    turns.push_back({"assistant", "Yes."});
    sizes.push_back(saved.handed_on.size());
  }
  EXPECT_GT(sizes.back(), 0);
  EXPECT_EQ(sizes.back(), sizes[100]);
}

}  // namespace
}  // namespace moehub
