#pragma once

#include <algorithm>
#include <map>

#include "streams/erasure/recent_walls.h"
#include "streams/time/group_clock.h"

namespace moehub {

// The ids of which a member has lately said that there is no such stream, and when. What is still on its way
// must not make that untrue.
class Denials {
 public:
  // Stands for this member where a peer's session would be.
  static constexpr uint64_t kOwnClient = 0;

  Denials(Micros lasts, Micros max_clock_skew, const Clock& clock, const GroupClock& time)
      : lasts_(lasts), most_ahead_(std::max(lasts, max_clock_skew)), clock_(clock), time_(time) {}

  void add(const StreamId& id, uint64_t said_to = kOwnClient) {
    const Micros now = clock_.now();
    std::erase_if(by_asker_, [&](const auto& asker) { return asker.second.is_empty(now); });
    RecentWalls& walls = by_asker_.try_emplace(said_to, lasts_).first->second;
    walls.set(id, now, std::max(time_.wall(), wall_in(walls, id)));
  }

  // 0 if there is none. What was said to `asker` is left out, since that peer knows whether it told a client.
  Micros wall_of(const StreamId& id, std::optional<uint64_t> asker = {}) const {
    Micros latest = 0;
    for (const auto& [said_to, walls] : by_asker_) {
      if (said_to != asker) latest = std::max(latest, wall_in(walls, id));
    }
    return latest;
  }

 private:
  Micros wall_in(const RecentWalls& walls, const StreamId& id) const {
    const Micros now = clock_.now();
    const std::optional<RecentWalls::Noted> noted = walls.find(id, now);
    if (!noted) return 0;
    // A fast clock may have dated it while the time was unknown.
    const Micros by_its_age = time_.wall() - (now - noted->at);
    return noted->wall - by_its_age > most_ahead_ ? by_its_age : noted->wall;
  }

  std::map<uint64_t, RecentWalls> by_asker_;
  const Micros lasts_;
  const Micros most_ahead_;
  const Clock& clock_;
  const GroupClock& time_;
};

}  // namespace moehub
