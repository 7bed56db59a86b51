#pragma once

#include <cstdint>
#include <map>
#include <utility>

#include "base/ids.h"
#include "engine/waits.h"
#include "plan/layout.h"

namespace moehub {

// Cache room that is spoken for but not leased yet: reserved for a new request, or wanted by a stream or a
// first mirror that has had to wait. No other request can reserve it.
class RoomPromises {
 public:
  bool empty() const { return promises_.empty(); }
  bool has(const StreamId& id, PartId span) const { return promises_.contains({id, span}); }
  // All but this one.
  uint64_t bytes_beside(const StreamId& id, PartId span) const {
    const auto own = promises_.find({id, span});
    return bytes_ - (own == promises_.end() ? 0 : own->second.bytes);
  }

  uint64_t bytes_for_waiting_mirrors() const { return mirrors_bytes_; }

  void make(const StreamId& id, PartId span, uint64_t bytes, Micros now, bool for_waiting_mirror = false) {
    end(id, span);
    bytes_ += bytes;
    mirrors_bytes_ += for_waiting_mirror ? bytes : 0;
    promises_[{id, span}] = {bytes, now, for_waiting_mirror};
  }
  void renew(const StreamId& id, Micros now) {
    for (auto it = promises_.lower_bound({id, 0}); it != promises_.end() && it->first.first == id; ++it)
      it->second.renewed_at = now;
  }

  void end(const StreamId& id, PartId span) {
    const auto ended = promises_.extract({id, span});
    if (!ended) return;
    bytes_ -= ended.mapped().bytes;
    mirrors_bytes_ -= ended.mapped().for_waiting_mirror ? ended.mapped().bytes : 0;
  }
  void end_all(const StreamId& id) {
    for (auto it = promises_.lower_bound({id, 0}); it != promises_.end() && it->first.first == id;)
      end(id, it++->first.second);
  }
  void end_lapsed(Micros now) {
    for (auto next = promises_.begin(); next != promises_.end();) {
      const auto [name, promise] = *next++;
      if (now - promise.renewed_at > waits::kPromiseLife) end(name.first, name.second);
    }
  }

 private:
  struct Promise {
    uint64_t bytes = 0;
    Micros renewed_at = 0;
    bool for_waiting_mirror = false;
  };

  std::map<std::pair<StreamId, PartId>, Promise> promises_;
  uint64_t bytes_ = 0;
  uint64_t mirrors_bytes_ = 0;
};

}  // namespace moehub
