#pragma once

#include <cstdint>
#include <map>
#include <utility>

#include "base/ids.h"
#include "engine/tuning/waits.h"

namespace moehub {

// The requests that a runner has had no cache room for. Once the first has waited a while, room is kept for
// it, or smaller leases would take each byte as it came free. Turns order the
// requests alike on every runner, so no two can each keep room that the other needs.
class RoomQueue {
 public:
  using Place = std::pair<uint64_t, StreamId>;  // the turn first

  // The bytes that this request must leave free.
  uint64_t kept_from(const Place& place, Micros now) {
    while (!waiting_.empty() && now - waiting_.begin()->second.asked_at > waits::kRoomPlaceLife)
      leave(Place(waiting_.begin()->first));
    if (waiting_.empty() || waiting_.begin()->first >= place) return 0;
    const Waiting& first = waiting_.begin()->second;
    return first.asked_at - first.since >= waits::kUntilRoomIsKept ? first.bytes : 0;
  }

  // A request that was offered the room keeps its place, since it may still lack room for another span.
  void note_question(const Place& place, uint64_t bytes, bool refused, Micros now) {
    const auto& [turn, id] = place;
    leave({turn - 1, id});
    if (refused && turns_.try_emplace(id, turn).second) waiting_.emplace(place, Waiting{.since = now});
    if (const auto found = waiting_.find(place); found != waiting_.end())
      found->second = {found->second.since, now, bytes};
  }

  // Its earlier places go too. Room kept for one that no longer asks is room that nobody gets.
  void leave(const Place& place) {
    const auto found = turns_.find(place.second);
    if (found == turns_.end() || found->second > place.first) return;
    waiting_.erase({found->second, place.second});
    turns_.erase(found);
  }

 private:
  struct Waiting {
    Micros since = 0;
    Micros asked_at = 0;
    uint64_t bytes = 0;
  };

  std::map<Place, Waiting> waiting_;
  std::map<StreamId, uint64_t> turns_;  // of the places in waiting_
};

}  // namespace moehub
