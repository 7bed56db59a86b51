#include "base/zones.h"

#include <optional>
#include <thread>

#include <gtest/gtest.h>

namespace moehub {
namespace {

Micros total_of(Zone zone) { return zone_totals()[static_cast<size_t>(zone)]; }
void let_time_pass() { std::this_thread::sleep_for(std::chrono::milliseconds(1)); }

TEST(Zones, AMomentCountsForTheFirstOpenZoneOnly) {
  start_keeping_zones();
  std::optional<TimedZone> waiting(std::in_place, Zone::kAwaitingReplies);
  std::optional<TimedZone> computing(std::in_place, Zone::kExperts);
  const auto before = zone_totals();
  let_time_pass();
  const auto after = zone_totals();
  for (size_t zone = 0; zone < kZoneCount; ++zone)
    EXPECT_EQ(after[zone] > before[zone], static_cast<Zone>(zone) == Zone::kExperts) << zone;

  std::jthread([&] { computing.reset(); }).join();
  const Micros computed = total_of(Zone::kExperts);
  const Micros waited = total_of(Zone::kAwaitingReplies);
  let_time_pass();
  EXPECT_EQ(total_of(Zone::kExperts), computed);
  EXPECT_GE(total_of(Zone::kAwaitingReplies), waited + kMillisecond);
}

TEST(Zones, EventsHaveTheirWorkAndComeInTheOrderOfTheirEnds) {
  start_keeping_zones();
  let_time_pass();
  const Micros since = SystemClock().now();
  {
    const TimedZone pass(Zone::kPass);
    const TimedZone attention(Zone::kAttention, {.layer = 255, .rows = 100'000, .micro_batch = 1});
    let_time_pass();
  }
  const std::vector<ZoneEvent> events = zones_ended_since(since);
  ASSERT_EQ(events.size(), 2);
  EXPECT_EQ(std::tuple(events[0].zone, events[0].layer, events[0].rows, events[0].micro_batch),
            std::tuple(Zone::kAttention, 255, UINT16_MAX, 1));
  EXPECT_EQ(events[1].zone, Zone::kPass);
  EXPECT_TRUE(zones_ended_since(kNever).empty());
}

}  // namespace
}  // namespace moehub
