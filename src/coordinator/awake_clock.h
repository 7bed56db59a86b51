#pragma once

#include <algorithm>

#include "base/beat.h"

namespace moehub {

// Time without the stretches in which this process was frozen. Timeouts run on it, so that a node that wakes
// does not blame everybody else for its own absence. A lane that keeps losing most of its time is overloaded,
// and then that time counts, or its readers would never get their errors.
class AwakeClock {
 public:
  explicit AwakeClock(const Clock& clock) : clock_(clock) {}

  Micros now() const { return std::min(clock_.now() - frozen_, latest_); }
  // The now() of the lane's next beat.
  Micros next_beat(Micros period) const {
    const Micros awake = now();
    return moehub::next_beat(awake + frozen_, period) - frozen_;
  }

  // Call before each sleep, with the now() at which to wake. Returns that time on the lane's clock.
  Micros sleep_until(Micros awake_time) {
    const Micros lane_time = clock_.now();
    const Micros awake = std::min(lane_time - frozen_, latest_);
    frozen_ = lane_time - awake;
    note_turn(lane_time, std::max(lane_time, awake_time + frozen_));
    latest_ = std::max(awake, awake_time) + (lost_ > kLostInOverload ? kLongestTurn : kUsualLateness);
    return awake_time + frozen_;
  }

 private:
  static constexpr Micros kUsualLateness = 20 * kMillisecond;
  static constexpr Micros kLongestTurn = kSecond;
  static constexpr Micros kLostInOverload = 3 * kLongestTurn;

  void note_turn(Micros lane_time, Micros next_due) {
    if (due_ != kNever) {
      const Micros late = std::clamp<Micros>(lane_time - due_, 0, kLongestTurn);
      const Micros on_time = std::min(lane_time, due_) - turned_at_;
      lost_ = std::clamp<Micros>(lost_ + late - on_time, 0, kLostInOverload + kLongestTurn);
    }
    turned_at_ = lane_time;
    due_ = next_due + kUsualLateness;
  }

  const Clock& clock_;
  Micros frozen_ = 0;
  Micros latest_ = kNever;
  // These two are on the lane's clock.
  Micros turned_at_ = 0;
  Micros due_ = kNever;
  Micros lost_ = 0;  // of late, less the time that was not
};

}  // namespace moehub
