#include "api/requests/pacer.h"

#include <random>
#include <vector>

#include <gtest/gtest.h>

namespace moehub {
namespace {

constexpr Micros kTick = 100;

// When each token is let go.
std::vector<Micros> pace(const std::vector<Micros>& arrivals, Micros longest_hold) {
  Pacer pacer(longest_hold);
  std::vector<Micros> releases;
  size_t arrived = 0;
  for (Micros now = kTick; releases.size() < arrivals.size(); now += kTick) {
    for (; arrived < arrivals.size() && arrivals[arrived] <= now; ++arrived) pacer.on_arrival(now);
    releases.resize(arrived - pacer.release(now), now);
  }
  return releases;
}

// One every 8 ms, each up to 12 ms late, with one long stall and one burst.
std::vector<Micros> uneven_arrivals() {
  std::mt19937 random(1);
  std::vector<Micros> arrivals{kTick};
  for (int i = 1; i < 1000; ++i) {
    const Micros on_time = i * 8 * kMillisecond + (i >= 900 ? kSecond : 0);
    const bool in_burst = i > 950 && i < 980;
    arrivals.push_back(in_burst ? arrivals.back()
                                : std::max<Micros>(arrivals.back(), on_time + random() % 120 * kTick));
  }
  return arrivals;
}

TEST(Pacer, EvensOutGapsOnceItHasAReserve) {
  const auto releases = pace(uneven_arrivals(), 50 * kMillisecond);
  for (size_t i = 100; i < 900; ++i) EXPECT_LT(releases[i] - releases[i - 1], 10 * kMillisecond) << i;
}

TEST(Pacer, HidesAStallOfManyGapsFromAFastStream) {
  std::vector<Micros> arrivals;
  for (Micros i = 1; i < 1000; ++i)
    arrivals.push_back(i * 3 * kMillisecond + (i >= 600 ? 35 * kMillisecond : 0));
  const auto releases = pace(arrivals, 120 * kMillisecond);
  for (size_t i = 1; i < arrivals.size(); ++i)
    EXPECT_LT(releases[i] - releases[i - 1], 4 * kMillisecond) << i;
}

TEST(Pacer, KeepsASlowStreamNearItsPace) {
  std::mt19937 random(1);
  std::vector<Micros> arrivals;
  for (Micros i = 1; i < 500; ++i)
    arrivals.push_back(i * 30 * kMillisecond + (i > 40 ? random() % 250 * kTick : 0));
  const auto releases = pace(arrivals, 120 * kMillisecond);
  for (size_t i = 1; i < arrivals.size(); ++i)
    EXPECT_LT(releases[i] - releases[i - 1], 36 * kMillisecond) << i;
}

TEST(Pacer, EvensOutGapsThatAreLongerThanTheLongestHold) {
  for (const Micros usual : {60 * kMillisecond, 130 * kMillisecond, 250 * kMillisecond}) {
    std::mt19937 random(usual);
    std::vector<Micros> arrivals{kTick};
    // One round in ten is a sixth longer.
    for (int i = 1; i < 200; ++i)
      arrivals.push_back(arrivals.back() + usual + (random() % 10 == 0) * usual / 6);
    const auto releases = pace(arrivals, 120 * kMillisecond);
    for (size_t i = 40; i < arrivals.size(); ++i)
      EXPECT_LT(releases[i] - releases[i - 1], usual * 110 / 100) << usual << " " << i;
  }
}

// Steps of 20 ms give one token. Now and then four of 45 ms give twelve each, and a fifth guesses in vain.
TEST(Pacer, HidesAFailedGuessAfterARunOfBursts) {
  std::vector<Micros> arrivals{kTick};
  for (int step = 1; step < 600; ++step) {
    const int phase = step % 40 - 35;
    const Micros at = arrivals.back() + (phase >= 0 ? 45 : 20) * kMillisecond;
    arrivals.insert(arrivals.end(), phase >= 0 && phase < 4 ? 12 : 1, at);
  }
  const auto releases = pace(arrivals, 112 * kMillisecond);
  for (size_t i = 1; i < arrivals.size(); ++i)
    EXPECT_LT(releases[i] - releases[i - 1], 26 * kMillisecond) << i;
}

TEST(Pacer, HoldsNoTokenPastTheLimitAndTheFirstNotAtAll) {
  const auto arrivals = uneven_arrivals();
  for (const Micros limit : {Micros{0}, 5 * kMillisecond, 50 * kMillisecond}) {
    const auto releases = pace(arrivals, limit);
    EXPECT_EQ(releases[0], arrivals[0]);
    for (size_t i = 0; i < arrivals.size(); ++i) EXPECT_LE(releases[i] - arrivals[i], limit) << i;
  }
}

}  // namespace
}  // namespace moehub
