#pragma once

#include <algorithm>
#include <optional>

#include "base/clock.h"

namespace moehub {

// Bounds the dates of the requests that a member has let its peers save. After a restart the request may be
// only on a peer that is away, and a 404 or a cut-off must still be dated past it.
class DateBound {
 public:
  // A date that is no further ahead needs no commit, since it has passed by about the next start.
  static constexpr Micros kLead = 500 * kMillisecond;

  explicit DateBound(Micros max_clock_skew) : max_clock_skew_(max_clock_skew) {}

  // kNever if the disk does not say, or may be an old copy.
  void load(Micros stored) { earlier_ = stored; }
  // Every peer's records are here, so no earlier date needs to be remembered.
  void drop_earlier() { needs_earlier_ = false; }
  // The first may have been a jump, and any later time is after the start too.
  void on_time_known(Micros wall) { first_wall_ = std::min(first_wall_.value_or(wall), wall); }

  // For the dates of earlier boots. `wall` must be the group's known time.
  Micros earlier(Micros wall) const {
    if (!needs_earlier_) return 0;
    const Micros start = first_wall_.value_or(wall);
    return std::min(std::max(earlier_, later_by(start, kLead)), later_by(start, max_clock_skew_));
  }

  // Whether the date may be confirmed already. If not, it may after the next commit. A majority's clocks
  // must have reached `reached_wall`, so that no later majority's time is earlier.
  bool admit(Micros date, Micros reached_wall) {
    if (date <= later_by(reached_wall, kLead)) return true;
    if (later_by(date, kLead) > heard_) heard_ = later_by(date, 2 * kLead);
    return date <= std::min(stored_, storing_);
  }

  bool needs_commit() const { return to_store() > storing_ || (storing_ == kNever && to_store() != kNever); }
  Micros begin_commit() { return storing_ = to_store(); }
  void end_commit() { stored_ = storing_; }

 private:
  Micros to_store() const {
    if (!needs_earlier_) return heard_;
    return std::max(heard_, first_wall_ ? earlier(*first_wall_) : earlier_);
  }

  const Micros max_clock_skew_;
  Micros earlier_ = kNever;
  bool needs_earlier_ = true;
  std::optional<Micros> first_wall_;
  Micros heard_ = 0;
  Micros storing_ = 0;
  Micros stored_ = 0;
};

}  // namespace moehub
