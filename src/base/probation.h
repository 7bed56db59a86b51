#pragma once

#include <algorithm>

#include "base/clock.h"

namespace moehub {

// The least time for which a peer stays out of use. A first fault costs none. Each fault that soon follows a
// return doubles it, so a peer that is sound only while it has no work is tried ever more rarely.
class Probation {
 public:
  struct Terms {
    Micros relapse;  // a fault this soon after a return counts as one
    Micros first;
    Micros longest;
  };

  void begin(const Terms& terms, Micros now) {
    length_ = now < returned_at_ + terms.relapse ? std::clamp(2 * length_, terms.first, terms.longest) : 0;
    ends_at_ = now + length_;
  }
  bool is_over(Micros now) const { return now >= ends_at_; }
  Micros ends_at() const { return ends_at_; }
  void note_return(Micros at) { returned_at_ = at; }

 private:
  Micros length_ = 0;
  Micros ends_at_ = 0;
  Micros returned_at_ = -kNever;
};

}  // namespace moehub
