#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "base/clock.h"

namespace moehub {

// Starts each write. Times are microseconds modulo 2^32.
struct WriteStamp {
  uint32_t sent = 0;
  uint32_t transit = 0;  // of the latest write that the sender has read
  bool has_transit = false;
};

// A write's transit is its arrival by one clock less its departure by the other. The clocks' difference
// cancels in the sum of the two directions.
class Transits {
 public:
  WriteStamp stamp(Micros now) const {
    return {static_cast<uint32_t>(now), inward_.value_or(0), inward_.has_value()};
  }

  void note(const WriteStamp& theirs, Micros arrived) {
    inward_ = static_cast<uint32_t>(arrived) - theirs.sent;
    if (theirs.has_transit) round_trip_ = std::max(0, static_cast<int32_t>(*inward_ + theirs.transit));
  }

  std::optional<Micros> round_trip() const { return round_trip_; }

 private:
  std::optional<uint32_t> inward_;
  std::optional<Micros> round_trip_;
};

}  // namespace moehub
