#pragma once

#include <utility>

#include "base/clock.h"

namespace moehub {

// Tells an actor since when it has run without a freeze, which makes what it knows as old as a restart does.
class Awake {
 public:
  // The actor must call since() at least this often.
  static constexpr Micros kPeriod = 250 * kMillisecond;

  explicit Awake(const Clock& clock) : clock_(clock) {}

  Micros since() {
    const Micros now = clock_.now();
    if (now - std::exchange(last_seen_, now) > 4 * kPeriod) since_ = now;
    return since_;
  }

 private:
  const Clock& clock_;
  Micros last_seen_ = clock_.now();
  Micros since_ = last_seen_;
};

}  // namespace moehub
