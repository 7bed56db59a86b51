#pragma once

#include <algorithm>
#include <deque>
#include <map>

#include "base/clock.h"
#include "base/ids.h"

namespace moehub {

// For each id, the latest wall time that has lately been noted for it.
class RecentWalls {
 public:
  explicit RecentWalls(Micros lasts) : lasts_(lasts) {}

  void add(const StreamId& id, Micros now, Micros wall) {
    for (; !by_age_.empty() && now - by_age_.front().first > lasts_; by_age_.pop_front()) {
      const auto old = latest_.find(by_age_.front().second);
      if (old != latest_.end() && old->second.at == by_age_.front().first) latest_.erase(old);
    }
    latest_[id] = {now, std::max(wall, wall_of(id, now))};
    by_age_.emplace_back(now, id);
  }

  // 0 if there is none.
  Micros wall_of(const StreamId& id, Micros now) const {
    const auto found = latest_.find(id);
    return found == latest_.end() || now - found->second.at > lasts_ ? 0 : found->second.wall;
  }

 private:
  struct Noted {
    Micros at = 0;
    Micros wall = 0;
  };

  const Micros lasts_;
  std::map<StreamId, Noted> latest_;
  std::deque<std::pair<Micros, StreamId>> by_age_;
};

}  // namespace moehub
