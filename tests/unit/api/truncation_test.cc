#include "api/shapes/truncation.h"

#include <algorithm>
#include <map>
#include <random>

#include <gmock/gmock.h>

namespace moehub {
namespace {

using testing::ElementsAre;

// An item is the first letter of its role, or c for a call.
std::vector<Turn> items_by(std::string_view script) {
  const std::map<char, std::string> roles{
      {'s', "system"}, {'u', "user"}, {'a', "assistant"}, {'c', "assistant"}, {'t', "tool"}};
  std::vector<Turn> items;
  for (const char kind : script)
    items.push_back({roles.at(kind),
                     std::to_string(items.size()),
                     {.calls = std::vector<ToolCall>(kind == 'c' ? 1 : 0)}});
  return items;
}

// An item that was dropped is a dot.
std::vector<std::string> truncations_of(std::string_view script) {
  const std::vector<Turn> items = items_by(script);
  const Truncations truncations(items);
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

TEST(Truncations, AnyIsRestoredFromAShorterOneAndWhatThatDropped) {
  std::mt19937 dice(1);
  for (int round = 0; round < 300; ++round) {
    std::string script(1 + dice() % 12, ' ');
    for (char& kind : script) kind = "suact"[dice() % 5];
    const std::vector<Turn> items = items_by(script);
    const Truncations truncations(items);
    for (size_t shorter = 0; shorter < truncations.count(); ++shorter) {
      const size_t longer = dice() % (shorter + 1);
      EXPECT_TRUE(std::ranges::equal(
          with_dropped_turns(truncations.at(shorter), truncations.dropped(longer, shorter)),
          truncations.at(longer), {}, &Turn::content, &Turn::content))
          << script;
    }
  }
}

TEST(Truncations, NeverPartAResultFromItsCall) {
  EXPECT_THAT(truncations_of("ucutau"), ElementsAre("ucutau", ".....u"));
  EXPECT_THAT(truncations_of("ucctatct"), ElementsAre("ucctatct", "u.....ct"));
}

}  // namespace
}  // namespace moehub
