#pragma once

#include <algorithm>
#include <map>

#include "base/clock.h"

namespace moehub {

// Measures the time for which this machine was suspended. Its monotonic clock stands still meanwhile, but its
// wall clock is put right as it wakes. A wall clock that is only set forward looks the same, so whatever goes
// by this may wait or refuse, but must destroy nothing.
class SleepMeter {
 public:
  explicit SleepMeter(const Clock& clock) : clock_(clock), offset_(clock.wall() - clock.now()) {}

  // The others answer as of the last look.
  const SleepMeter& look() {
    const Micros before = clock_.now();
    const Micros wall = clock_.wall();
    offset_ = std::min(offset_, wall - before);
    if (wall - before - offset_ < kShortestSleep) return *this;
    // This thread may only have been held up between the two readings.
    const Micros after = clock_.now();
    if (const Micros slept = wall - after - offset_; slept >= kShortestSleep) {
      offset_ += slept;
      totals_[after] = total() + slept;
      if (totals_.size() > kMostSleeps) totals_.erase(totals_.begin());
    }
    return *this;
  }

  Micros total() const { return total_before(kNever); }
  // Of the sleeps that had surely ended by that Clock::now().
  Micros total_before(Micros time) const {
    const auto later = totals_.lower_bound(time);
    return later == totals_.begin() ? 0 : std::prev(later)->second;
  }
  // That Clock::now(), moved back by at least the sleep since. For the start of a lease.
  Micros aged(Micros time) const { return time - (total() - total_before(time)); }

 private:
  // Shorter ones add up.
  static constexpr Micros kShortestSleep = 50 * kMillisecond;
  static constexpr size_t kMostSleeps = 256;

  const Clock& clock_;
  Micros offset_;                    // of the wall clock from the monotonic one
  std::map<Micros, Micros> totals_;  // by when each sleep was noticed
};

}  // namespace moehub
