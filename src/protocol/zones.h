#pragma once

// From a coordinator's API lane to a worker, for `moehub trace`. Neither keeps any state for it.

#include <vector>

#include "base/zones.h"
#include "protocol/actor.h"

namespace moehub {

struct ZoneQuery {
  static constexpr MessageKind kKind = 0x05a0;
  uint64_t query = 0;
  Micros since = kNever;  // by the worker's Clock::now()
};

struct ZoneReport {
  static constexpr MessageKind kKind = 0x05a1;
  uint64_t query = 0;
  Micros now = 0;
  Micros wall = 0;
  std::vector<Micros> totals;  // by zone
  std::vector<ZoneEvent> events;
};

}  // namespace moehub
