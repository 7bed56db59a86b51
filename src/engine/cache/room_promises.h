#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <utility>
#include <vector>

#include "base/ids.h"
#include "engine/waits.h"
#include "protocol/steps.h"

namespace moehub {

// Cache room that is spoken for but not leased yet: reserved for a new request, or wanted by a stream or a
// first mirror that has had to wait. No other request can reserve it. A promise can also hold the prefixes
// that its stream may start from, whose bytes then count once, however many hold them.
class RoomPromises {
 public:
  bool empty() const { return promises_.empty(); }
  bool has(const StreamId& id, PartId span) const { return promises_.contains({id, span}); }
  uint64_t bytes() const { return bytes_; }
  // All but this one and its prefixes.
  uint64_t bytes_beside(const StreamId& id, PartId span) const {
    const auto own = promises_.find({id, span});
    if (own == promises_.end()) return bytes_;
    uint64_t bytes = bytes_ - own->second.bytes;
    for (const PrefixKey& key : own->second.prefixes) bytes -= held_.at({span, key}).bytes;
    return bytes;
  }

  uint64_t bytes_for_waiting_mirrors() const { return mirrors_bytes_; }

  void make(const StreamId& id, PartId span, uint64_t bytes, Micros now, bool for_waiting_mirror = false) {
    end(id, span);
    bytes_ += bytes;
    mirrors_bytes_ += for_waiting_mirror ? bytes : 0;
    promises_[{id, span}] = {bytes, now, for_waiting_mirror};
  }
  // Only for one that it has().
  void hold(const StreamId& id, PartId span, const PrefixKey& key, uint64_t bytes) {
    std::vector<PrefixKey>& prefixes = promises_.at({id, span}).prefixes;
    if (std::ranges::count(prefixes, key) > 0) return;
    prefixes.push_back(key);
    HeldPrefix& held = held_[{span, key}];
    if (held.promises++ == 0) bytes_ += held.bytes = bytes;
  }
  bool holds(PartId span, const PrefixKey& key) const { return held_.contains({span, key}); }
  void renew(const StreamId& id, Micros now) {
    for (auto it = promises_.lower_bound({id, 0}); it != promises_.end() && it->first.first == id; ++it)
      it->second.renewed_at = now;
  }

  void end(const StreamId& id, PartId span) {
    const auto ended = promises_.extract({id, span});
    if (!ended) return;
    bytes_ -= ended.mapped().bytes;
    mirrors_bytes_ -= ended.mapped().for_waiting_mirror ? ended.mapped().bytes : 0;
    for (const PrefixKey& key : ended.mapped().prefixes) {
      if (--held_.at({span, key}).promises == 0) bytes_ -= held_.extract({span, key}).mapped().bytes;
    }
  }
  void end_all(const StreamId& id) {
    for (auto it = promises_.lower_bound({id, 0}); it != promises_.end() && it->first.first == id;)
      end(id, it++->first.second);
  }
  void end_lapsed(Micros now) {
    for (auto next = promises_.begin(); next != promises_.end();) {
      const auto [id, span] = next->first;
      if (now - next++->second.renewed_at > waits::kPromiseLife) end(id, span);
    }
  }

 private:
  struct Promise {
    uint64_t bytes = 0;
    Micros renewed_at = 0;
    bool for_waiting_mirror = false;
    std::vector<PrefixKey> prefixes;
  };
  struct HeldPrefix {
    uint64_t bytes = 0;
    uint32_t promises = 0;
  };

  std::map<std::pair<StreamId, PartId>, Promise> promises_;
  std::map<std::pair<PartId, PrefixKey>, HeldPrefix> held_;
  uint64_t bytes_ = 0;
  uint64_t mirrors_bytes_ = 0;
};

}  // namespace moehub
