#include "load/traffic.h"

#include <set>

#include <gtest/gtest.h>
#include <nlohmann/json.hpp>

namespace moehub {
namespace {

std::vector<Token> prompt_of(const ClientJob& job) { return nlohmann::json::parse(job.body)["prompt"]; }

TEST(TrafficTest, APartlyWrittenAnswerKeepsItsContextLength) {
  const TrafficMix traffic;
  JobSource source(traffic, 0);
  const ClientJob job = source.next(5, 0, 0.25);
  EXPECT_EQ(nlohmann::json::parse(job.body)["max_tokens"], 1500);
  EXPECT_EQ(prompt_of(job).size(), prompt_of(source.next(5, 0)).size() + 500);
}

TEST(TrafficTest, HeavyTailedPromptsSpanTenTokensToTheLimit) {
  const TrafficMix traffic{.context_limit = 12'000, .heavy_tail = true};
  JobSource source(traffic, 0);
  std::set<size_t> lengths;
  for (uint64_t i = 0; i < 1000; ++i) lengths.insert(prompt_of(source.next(i, 0)).size());
  EXPECT_EQ(*lengths.begin(), 10);
  EXPECT_EQ(*lengths.rbegin(), 10'000);
}

TEST(TrafficTest, TheHotSetIsSmallAndChanges) {
  const TrafficMix traffic{.prompt_tokens = 40, .hot = true};
  JobSource source(traffic, 0);
  std::array<std::set<std::vector<Token>>, 2> openings;
  for (uint64_t i = 0; i < 400; ++i) {
    std::vector<Token> prompt = prompt_of(source.next(i, i < 200 ? 0 : traffic.hot_period));
    prompt.resize(20);
    openings[i / 200].insert(prompt);
  }
  EXPECT_LT(openings[0].size(), 80);
  for (const std::vector<Token>& opening : openings[0]) EXPECT_FALSE(openings[1].contains(opening));
}

TEST(TrafficTest, AFollowUpExtendsThePromptAndItsAnswer) {
  const TrafficMix traffic{.follow_up = true};
  JobSource source(traffic, 0);
  std::vector<Token> so_far = prompt_of(source.next(0, 0));
  source.answered({7, 8});
  so_far.insert(so_far.end(), {7, 8});
  std::vector<Token> second = prompt_of(source.next(1, 0));
  ASSERT_GT(second.size(), so_far.size());
  second.resize(so_far.size());
  EXPECT_EQ(second, so_far);
}

}  // namespace
}  // namespace moehub
