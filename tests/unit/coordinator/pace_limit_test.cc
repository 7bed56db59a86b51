#include "coordinator/pace_limit.h"

#include <gtest/gtest.h>

namespace moehub {
namespace {

uint32_t limit_at(int tokens_per_s, const Settings& settings = {}) {
  PaceLimit limit(settings, 0);
  uint32_t streams = 0;
  for (Micros now = kSecond; now < 120 * kSecond; now += kSecond) {
    for (int token = 0; token < tokens_per_s; ++token) limit.count_token();
    streams = limit.streams(now);
  }
  return streams;
}

TEST(PaceLimit, LetsInAsManyAsTheRateKeepsAtPace) {
  EXPECT_NEAR(limit_at(18'000, {.kept_tokens_per_s = 30}), 600, 1);
}

TEST(PaceLimit, StaysBetweenThePlannedAndTheMostStreams) {
  EXPECT_EQ(limit_at(100), 400);
  EXPECT_EQ(limit_at(100'000), 2048);
  EXPECT_EQ(limit_at(100, {.max_running_streams = 16}), 16);
}

TEST(PaceLimit, RisesMoreSlowlyThanItFalls) {
  const auto change_after = [](int last_rate) {
    PaceLimit limit({.kept_tokens_per_s = 30}, 0);
    for (int second = 1; second < 100; ++second) {
      for (int token = 0; token < 18'000; ++token) limit.count_token();
      limit.streams(second * kSecond);
    }
    for (int token = 0; token < last_rate; ++token) limit.count_token();
    return static_cast<int>(limit.streams(100 * kSecond)) - 600;
  };
  EXPECT_NEAR(change_after(18'000 + 4800), 10, 1);
  EXPECT_NEAR(change_after(18'000 - 4800), -40, 1);
}

TEST(PaceLimit, CanBeTurnedOff) { EXPECT_EQ(limit_at(100, {.kept_tokens_per_s = 0}), 2048); }

}  // namespace
}  // namespace moehub
