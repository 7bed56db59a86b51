#pragma once

#include <algorithm>
#include <cstdlib>

#include "base/clock.h"

namespace moehub {

// The engine's running average: the mean and deviation of how long something takes.
class UsualTime {
 public:
  UsualTime() = default;
  // Samples then move the guess as slowly as they would a long record.
  UsualTime(Micros mean, Micros deviation) : weight_(kSmoothing), mean_(mean), deviation_(deviation) {}

  void add(Micros time) {
    // The first few count fully. Later ones are clipped, so that a stall does not teach us to expect stalls.
    weight_ = std::min(weight_ + 1, kSmoothing);
    const Micros error = (weight_ == 1 ? time : std::min(time, 2 * limit())) - mean_;
    mean_ += error / weight_;
    deviation_ += (std::abs(weight_ == 1 ? error / 4 : error) - deviation_) / weight_;
  }
  // For a time that is nearly constant, unless a thread loses its core.
  void add_at_most(Micros times_the_mean, Micros time) {
    add(mean_ == 0 ? time : std::min(time, times_the_mean * mean_));
  }

  Micros mean() const { return mean_; }
  // Longer than this is unusual.
  Micros limit() const { return weight_ == 0 ? kFirstLimit : mean_ + 4 * deviation_ + kMillisecond; }

 private:
  static constexpr Micros kSmoothing = 16;
  static constexpr Micros kFirstLimit = 10 * kMillisecond;

  Micros weight_ = 0;
  Micros mean_ = 0;
  Micros deviation_ = 0;
};

}  // namespace moehub
