#pragma once

#include <algorithm>
#include <deque>
#include <map>
#include <optional>

#include "base/clock.h"
#include "base/ids.h"

namespace moehub {

// For each id, the latest wall time that has lately been noted for it.
class RecentWalls {
 public:
  struct Noted {
    Micros at = 0;
    Micros wall = 0;
  };

  explicit RecentWalls(Micros lasts) : lasts_(lasts) {}

  void add(const StreamId& id, Micros now, Micros wall) { set(id, now, std::max(wall, wall_of(id, now))); }

  void set(const StreamId& id, Micros now, Micros wall) {
    for (; !by_age_.empty() && now - by_age_.front().first > lasts_; by_age_.pop_front()) {
      const auto old = latest_.find(by_age_.front().second);
      if (old != latest_.end() && old->second.at == by_age_.front().first) latest_.erase(old);
    }
    latest_[id] = {now, wall};
    by_age_.emplace_back(now, id);
  }

  bool is_empty(Micros now) const { return by_age_.empty() || now - by_age_.back().first > lasts_; }

  // 0 if there is none.
  Micros wall_of(const StreamId& id, Micros now) const { return find(id, now).value_or(Noted{0, 0}).wall; }

  std::optional<Noted> find(const StreamId& id, Micros now) const {
    const auto found = latest_.find(id);
    if (found == latest_.end() || now - found->second.at > lasts_) return std::nullopt;
    return found->second;
  }

 private:
  const Micros lasts_;
  std::map<StreamId, Noted> latest_;
  std::deque<std::pair<Micros, StreamId>> by_age_;
};

}  // namespace moehub
