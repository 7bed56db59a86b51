#pragma once

#include <utility>

#include "base/sleep_meter.h"

namespace moehub {

// Tells an actor since when it has run without a freeze or a sleep, which make what it knows as old as a
// restart does.
class Awake {
 public:
  // The actor must call since() at least this often.
  static constexpr Micros kPeriod = 250 * kMillisecond;

  explicit Awake(const Clock& clock) : clock_(clock) {}

  Micros since() {
    const Micros now = clock_.now();
    const Micros total = sleep_.look().total();
    const Micros slept = total - std::exchange(slept_, total);
    if (const Micros seen = std::exchange(last_seen_, now); now - seen + slept > 4 * kPeriod) {
      frozen_at_ = seen;
      since_ = now;
    }
    return since_;
  }
  // The same if it has never been frozen.
  Micros frozen_at() const { return frozen_at_; }

 private:
  const Clock& clock_;
  SleepMeter sleep_{clock_};
  Micros slept_ = 0;
  Micros last_seen_ = clock_.now();
  Micros since_ = last_seen_;
  Micros frozen_at_ = since_;
};

}  // namespace moehub
