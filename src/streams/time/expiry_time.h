#pragma once

#include "streams/time/group_clock.h"

namespace moehub {

// The time by which a member's records expire and its erasures lapse. It moves only between turns of the
// lane, so that nothing expires half way through a change.
class ExpiryTime {
 public:
  explicit ExpiryTime(const GroupClock& time) : time_(time) {}

  void update() { wall_ = time_.confirmed_wall(); }
  // 0 until a majority's has been known.
  Micros wall() const { return wall_; }
  bool has_passed(Micros wall) const { return wall <= wall_; }
  // For an expiry that a peer has seen. A majority with a slower clock in it has reached less than an earlier
  // one, but has not passed less.
  bool is_due(Micros expired_wall) const {
    return has_passed(expired_wall) || (time_.is_known() && expired_wall <= time_.wall());
  }

 private:
  const GroupClock& time_;
  Micros wall_ = 0;
};

}  // namespace moehub
