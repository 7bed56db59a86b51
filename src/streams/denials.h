#pragma once

#include <algorithm>

#include "streams/group_clock.h"
#include "streams/recent_walls.h"

namespace moehub {

// The ids of which a member has lately said that there is no such stream, and when. What is still on its way
// must not make that untrue.
class Denials {
 public:
  Denials(Micros lasts, Micros max_clock_skew, const Clock& clock, const GroupClock& time)
      : walls_(lasts), most_ahead_(std::max(lasts, max_clock_skew)), clock_(clock), time_(time) {}

  void add(const StreamId& id) { walls_.set(id, clock_.now(), std::max(time_.wall(), wall_of(id))); }

  // 0 if there is none.
  Micros wall_of(const StreamId& id) const {
    const Micros now = clock_.now();
    const std::optional<RecentWalls::Noted> noted = walls_.find(id, now);
    if (!noted) return 0;
    // A fast clock may have dated it while the time was unknown.
    const Micros by_its_age = time_.wall() - (now - noted->at);
    return noted->wall - by_its_age > most_ahead_ ? by_its_age : noted->wall;
  }

 private:
  RecentWalls walls_;
  const Micros most_ahead_;
  const Clock& clock_;
  const GroupClock& time_;
};

}  // namespace moehub
