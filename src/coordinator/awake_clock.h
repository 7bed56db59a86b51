#pragma once

#include <algorithm>

#include "base/clock.h"

namespace moehub {

// Time without the stretches in which this process was frozen. Timeouts run on it, so that a node that wakes
// does not blame everybody else for its own absence.
class AwakeClock {
 public:
  explicit AwakeClock(const Clock& clock) : clock_(clock) {}

  Micros now() const { return std::min(clock_.now() - frozen_, latest_); }

  // Call before each sleep, with the now() at which to wake. Returns that time on the lane's clock.
  Micros sleep_until(Micros awake_time) {
    const Micros lane_time = clock_.now();
    const Micros awake = std::min(lane_time - frozen_, latest_);
    frozen_ = lane_time - awake;
    latest_ = std::max(awake, awake_time) + kUsualLateness;
    return awake_time + frozen_;
  }

 private:
  static constexpr Micros kUsualLateness = 20 * kMillisecond;

  const Clock& clock_;
  Micros frozen_ = 0;
  Micros latest_ = kNever;
};

}  // namespace moehub
