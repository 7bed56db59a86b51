#pragma once

#include "membership/group_view.h"

namespace moehub {

// Judges whether the group's workers can compute, well before `silence_timeout` takes any for dead. A wrong
// guess only has another group begin to compute the streams.
class CoverageWatch {
 public:
  explicit CoverageWatch(const GroupView& view) : view_(view) {}

  // Call it after each change to the view, and at next_look().
  void look(Micros now);
  Micros next_look() const { return next_look_; }
  Coverage coverage() const { return coverage_; }

 private:
  const GroupView& view_;
  Coverage coverage_ = Coverage::kLacking;
  Micros next_look_ = 0;
};

}  // namespace moehub
