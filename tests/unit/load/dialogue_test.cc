#include "load/dialogue.h"

#include <algorithm>
#include <set>

#include <gtest/gtest.h>
#include <nlohmann/json.hpp>

#include "load/ideal_cache.h"

namespace moehub {
namespace {

size_t shared_length(const std::vector<Token>& a, const std::vector<Token>& b) {
  return std::ranges::mismatch(a, b).in1 - a.begin();
}

// Every answer is as many of token 0 as were asked for.
std::vector<DialogueTurn> play(const TrafficMix& traffic, uint64_t user, size_t count) {
  Dialogue dialogue(traffic, user);
  std::vector<DialogueTurn> turns;
  while (turns.size() < count) {
    std::vector<std::vector<Token>> answers;
    for (const ClientJob& job : turns.emplace_back(dialogue.next()).jobs) {
      const size_t length = nlohmann::json::parse(job.body)["max_tokens"];
      EXPECT_GT(length, 0);
      EXPECT_LE(job.prompt.size() + length, traffic.context_limit);
      answers.emplace_back(job.mishap == Mishap::kNone ? length : 0);
    }
    dialogue.answered(answers);
  }
  return turns;
}

TEST(DialogueTest, HasEveryKindOfTurnAndRepeatsWithItsSeed) {
  const TrafficMix traffic{
      .context_limit = 400, .prompt_tokens = 20, .max_tokens = 40, .conversations = true, .agents = true};
  for (const uint64_t user : {0, 3}) {
    const std::vector<DialogueTurn> turns = play(traffic, user, 300);
    EXPECT_EQ(turns.back().jobs[0].body, play(traffic, user, 300).back().jobs[0].body);
    std::set<std::string> kinds;
    for (size_t i = 1; i < turns.size(); ++i) {
      const ClientJob& last = turns[i - 1].jobs[0];
      const ClientJob& job = turns[i].jobs[0];
      EXPECT_EQ(job.body == last.body, last.mishap == Mishap::kAbandon);
      if (turns[i].jobs.size() + turns[i - 1].jobs.size() > 2) {
        kinds.insert("fan-out");
      } else if (job.prompt == last.prompt) {
        kinds.insert(job.body == last.body ? "retry" : "regeneration");
      } else if (shared_length(job.prompt, last.prompt) == last.prompt.size()) {
        kinds.insert("follow-up");
      } else {
        kinds.insert(std::ranges::count(job.prompt, 0) > 0 ? "edit" : "opening");
      }
    }
    EXPECT_EQ(kinds.size(), 6);
  }
}

TEST(DialogueTest, UsersShareDocumentsUnevenly) {
  const TrafficMix traffic{.prompt_tokens = 200, .conversations = true};
  const std::vector<Token> first = play(traffic, 0, 1)[0].jobs[0].prompt;
  std::vector<std::vector<Token>> prompts;
  size_t system_prompt = first.size();
  for (uint64_t user = 0; user < 200; ++user) {
    prompts.push_back(play(traffic, user, 1)[0].jobs[0].prompt);
    system_prompt = std::min(system_prompt, shared_length(first, prompts.back()));
  }
  std::map<Token, size_t> readers;
  size_t most = 0;
  for (const std::vector<Token>& prompt : prompts) most = std::max(most, ++readers[prompt[system_prompt]]);
  EXPECT_GT(system_prompt, 0);
  EXPECT_GT(most, 40);
  EXPECT_GT(readers.size(), 40);
}

TEST(IdealCacheTest, HoldsTheLongestPrefixThatTheSameKeyAdded) {
  std::mt19937 random(1);
  IdealCache cache;
  std::map<std::string, std::vector<std::vector<Token>>> added;
  for (int i = 0; i < 600; ++i) {
    const std::string key = std::to_string(random() % 3);
    std::vector<Token> tokens(random() % 14);
    for (Token& token : tokens) token = random() % 2;
    size_t longest = 0;
    for (const std::vector<Token>& earlier : added[key])
      longest = std::max(longest, shared_length(tokens, earlier));
    ASSERT_EQ(cache.held(key, tokens), longest);
    ASSERT_EQ(cache.add(key, tokens), tokens.size() - longest);
    added[key].push_back(tokens);
  }
}

}  // namespace
}  // namespace moehub
