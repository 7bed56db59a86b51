#pragma once

#include <deque>
#include <map>

#include "base/clock.h"
#include "base/ids.h"

namespace moehub {

// The ids of which a member has lately said that there is no such stream. A request that is still on its way
// must not make that untrue. None outlives its connection, so memory is enough.
class Denials {
 public:
  explicit Denials(Micros longest_delay) : longest_delay_(longest_delay) {}

  void add(const StreamId& id, Micros now, Micros wall) {
    for (; !by_age_.empty() && now - by_age_.front().first > longest_delay_; by_age_.pop_front()) {
      const auto old = latest_.find(by_age_.front().second);
      if (old != latest_.end() && old->second.at == by_age_.front().first) latest_.erase(old);
    }
    latest_[id] = {now, wall};
    by_age_.emplace_back(now, id);
  }

  // 0 if there is none.
  Micros wall_of(const StreamId& id) const {
    const auto found = latest_.find(id);
    return found == latest_.end() ? 0 : found->second.wall;
  }

 private:
  struct Denial {
    Micros at = 0;
    Micros wall = 0;
  };

  const Micros longest_delay_;
  std::map<StreamId, Denial> latest_;
  std::deque<std::pair<Micros, StreamId>> by_age_;
};

}  // namespace moehub
