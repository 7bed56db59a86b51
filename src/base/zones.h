#pragma once

// Where a worker's time goes. Like a probe, a zone changes nothing that the program does.

#include <array>
#include <cstdint>
#include <string_view>
#include <vector>

#include "base/clock.h"

namespace moehub {

// Zones overlap, also on one thread. Each moment counts for the first of them that is open in the process.
enum class Zone : uint8_t {
  kExperts,       // routed ones, for one layer's calls
  kAttention,     // with the projections and the router: all that a layer's calls wait for
  kSharedExpert,  // or a dense layer's one expert
  kWholeLayers,   // of a span that has its experts
  kHead,          // with sampling
  kCombining,     // replies
  kPacking,       // calls and replies
  kSending,
  kReceiving,
  kAwaitingCalls,    // an owner has some of a layer's calls, and has not begun
  kAwaitingReplies,  // a runner has sent a layer's calls
  kPass,             // some rows are on their way through the layers
  kBetweenRounds,    // no zone is open
};
constexpr size_t kZoneCount = static_cast<size_t>(Zone::kBetweenRounds) + 1;

std::string_view zone_name(Zone zone);

// What a zone works on. Workers' zones with the same layer and micro-batch are compared with each other.
struct ZoneWork {
  uint32_t layer = 0;
  uint32_t rows = 0;
  uint32_t micro_batch = 0;
};

// Open while it lives; a wait keeps one in a std::optional. Any thread may end it. It costs about 0.1 us.
class TimedZone {
 public:
  explicit TimedZone(Zone zone, ZoneWork work = {});
  ~TimedZone();
  TimedZone(const TimedZone&) = delete;
  TimedZone& operator=(const TimedZone&) = delete;

  ZoneWork work;

 private:
  Zone zone_;
  int64_t began_ns_ = 0;  // 0 if the process keeps no zones
};

// Until this call zones do nothing.
void start_keeping_zones();

struct ZoneEvent {
  Micros began = 0;  // as SystemClock::now()
  uint32_t length_us = 0;
  uint16_t rows = 0;
  uint8_t layer = 0;
  uint8_t micro_batch = 0;
  Zone zone = Zone::kBetweenRounds;
};

// By zone, since the start. They add up to the time that has passed.
std::array<Micros, kZoneCount> zone_totals();
constexpr size_t kKeptZoneEvents = 1 << 15;
// In the order of their ends. Only the latest are kept, and no very short ones.
std::vector<ZoneEvent> zones_ended_since(Micros time);

}  // namespace moehub
