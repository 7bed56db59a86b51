#include "coordinator/pace_limit.h"

#include <gtest/gtest.h>

namespace moehub {
namespace {

// Once two hubs have each said the same for a while.
uint32_t limit_with(uint32_t decoding, uint32_t room, const Settings& settings = {}) {
  PaceLimit limit(settings);
  for (int report = 0; report < 100; ++report)
    limit.on_report(kFirstHubLane + report % 2, {.decoding_streams = decoding / 2, .room_streams = room / 2});
  return limit.streams();
}

TEST(PaceLimit, LetsInAsManyAsTheHubsHaveRoomFor) {
  EXPECT_NEAR(limit_with(600, 620), 620, 8);
  EXPECT_NEAR(limit_with(600, 500), 500, 8);
}

TEST(PaceLimit, LetsInOnlySomeUntilTheirCostIsKnown) {
  EXPECT_EQ(limit_with(600, 5000), 648);
  EXPECT_EQ(limit_with(1600, 5000), 1700);
}

TEST(PaceLimit, StaysBetweenThePlannedAndTheMostStreams) {
  EXPECT_EQ(limit_with(10, 2), 400);
  EXPECT_EQ(limit_with(2048, 100'000), 2048);
  EXPECT_EQ(limit_with(10, 2, {.max_running_streams = 16}), 16);
}

TEST(PaceLimit, OneOddReportMovesItOnlyPartOfTheWay) {
  for (const uint32_t odd_room : {600, 1400}) {
    PaceLimit limit({});
    for (int report = 0; report < 100; ++report)
      limit.on_report(kFirstHubLane, {.decoding_streams = 1400, .room_streams = 1000});
    limit.on_report(kFirstHubLane, {.decoding_streams = 1400, .room_streams = odd_room});
    EXPECT_NEAR(limit.streams(), 1000, 110);
  }
}

TEST(PaceLimit, CanBeTurnedOff) { EXPECT_EQ(limit_with(10, 2, {.kept_tokens_per_s = 0}), 2048); }

}  // namespace
}  // namespace moehub
