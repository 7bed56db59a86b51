#include "text/rounds.h"

#include <algorithm>
#include <random>
#include <sstream>

#include <gtest/gtest.h>

namespace moehub {
namespace {

// In a script, U is a user's turn, Aab an assistant's with the calls a and b, Ra the result of a, and Sa a
// saved one. A dot is no id, and R.:a has only the name of a's tool.
std::string placed(const std::string& script, ResultPlace place = ResultPlace::kInOrderOfCalls) {
  const auto id_of = [](char name) { return name == '.' ? "" : std::string{name}; };
  std::vector<Turn> turns;
  std::istringstream words(script);
  for (std::string word; words >> word;) {
    if (word[0] == 'U') {
      turns.push_back({"user", word});
    } else if (word[0] == 'A') {
      turns.push_back({"assistant"});
      for (const char name : word.substr(1)) turns.back().details.calls.push_back({id_of(name), {name}});
    } else {
      turns.push_back({"tool", word, {.answered_call = id_of(word[1])}, word[0] == 'R' ? word : ""});
      if (word.find(':') != word.npos) turns.back().details.name = std::string{word.back()};
    }
  }
  const Parsed<std::vector<Turn>> result = with_results_placed(turns, place);
  if (!result) return "refuses " + result.error().field;
  std::string told;
  for (const Turn& turn : *result) {
    told += turn.role == "assistant" ? " A" : " " + turn.content;
    for (const ToolCall& call : turn.details.calls) told += call.name;
  }
  return told.substr(1);
}

TEST(Rounds, ResultsInAnyOrderFollowTheirCalls) {
  std::mt19937 dice(1);
  for (int trial = 0; trial < 300; ++trial) {
    std::string sent = "U";
    std::string ordered = sent;
    std::string interleaved = sent;
    for (size_t rounds = 1 + dice() % 3; rounds > 0; --rounds) {
      std::string ids = std::string("abcde").substr(dice() % 5);
      std::ranges::shuffle(ids, dice);
      for (std::string* script : {&sent, &ordered}) *script += " A" + ids;
      for (const char id : ids) {
        ordered += {' ', 'R', id};
        interleaved += {' ', 'A', id, ' ', 'R', id};
      }
      std::ranges::shuffle(ids, dice);
      for (const char id : ids) sent += {' ', 'R', id};
    }
    EXPECT_EQ(placed(sent), ordered);
    EXPECT_EQ(placed(sent, ResultPlace::kAfterItsCall), interleaved);
  }
}

TEST(Rounds, CallsMayHaveSeveralTurnsAndResultsMayComeLate) {
  EXPECT_EQ(placed("Aa Ab Rb Ra"), "Aa Ab Ra Rb");
  EXPECT_EQ(placed("Aa Ab Rb Ra", ResultPlace::kAfterItsCall), "Aa Ra Ab Rb");
  for (const char* same : {"Aab Ra", "Aa U Ra", "Aab Ra A Rb", "Aa U Ab Rb"}) EXPECT_EQ(placed(same), same);
}

TEST(Rounds, WithoutDistinctIdsTheOrderCounts) {
  for (const char* same : {"Aab R.2 R.1", "A.. Rb Ra", "Aaa Ra2 Ra1", "U R."}) EXPECT_EQ(placed(same), same);
  EXPECT_EQ(placed("Aab R. Ra"), "Aab Ra R.");
}

TEST(Rounds, AResultWithNoIdGoesByItsToolsName) {
  EXPECT_EQ(placed("Aab R.:b R.:a"), "Aab R.:a R.:b");
  EXPECT_EQ(placed("Aab R.:b R.:a", ResultPlace::kAfterItsCall), "Aa R.:a Ab R.:b");
  EXPECT_EQ(placed("Aab R.:y R.:x"), "Aab R.:y R.:x");
}

TEST(Rounds, WhatWasSaidBeforeAResultIsNotShownAfterIt) {
  EXPECT_EQ(placed("Aa A Ra", ResultPlace::kAfterItsCall), "Aa Ra");
  EXPECT_EQ(placed("Aab Ra A Rb A", ResultPlace::kAfterItsCall), "Aa Ra Ab Rb A");
  const std::vector<Turn> turns{{"assistant", "", {.calls = {{"a", "a"}}}},
                                {"assistant", "Wait."},
                                {"tool", "7", {.answered_call = "a"}}};
  EXPECT_EQ(with_results_placed(turns, ResultPlace::kAfterItsCall).value().at(0).content, "Wait.");
}

TEST(Rounds, RefusesOnlyWhatIsNotSavedYet) {
  for (const char* wrong : {"Aab Rb", "Aa Rb", "U Rb", "Ab Sb Rb", "Ab U Aa Rb"})
    EXPECT_EQ(placed(wrong), "refuses Rb");
  EXPECT_EQ(placed("Aa Sb Sa U"), "Aa Sa Sb U");
  EXPECT_EQ(placed("Aab Sb A Ra"), "Aba Sb A Ra");
}

}  // namespace
}  // namespace moehub
