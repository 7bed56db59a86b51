#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "protocol/records.h"

namespace moehub {

// A member's erasures, in order of id, of arrival and of expiry.
class ErasureIndex {
 public:
  struct Item {
    Erasure erasure;
    uint64_t commit = 0;  // the one that stores it
    uint64_t change = 0;
  };

  const std::map<StreamId, Item>& items() const { return items_; }

  const Item* find(const StreamId& id) const {
    const auto found = items_.find(id);
    return found == items_.end() ? nullptr : &found->second;
  }

  void put(const Erasure& erasure, uint64_t commit) {
    if (items_.contains(erasure.id)) remove(erasure.id);
    items_[erasure.id] = {erasure, commit, ++head_};
    by_change_[head_] = erasure.id;
    by_time_.emplace(erasure.wall, erasure.id);
  }

  void remove(StreamId id) {
    const Item item = items_.extract(id).mapped();
    by_change_.erase(item.change);
    by_time_.erase({item.erasure.wall, id});
  }

  const Erasure* oldest() const {
    return by_time_.empty() ? nullptr : &items_.at(by_time_.begin()->second).erasure;
  }

  uint64_t head() const { return head_; }

  // Appends up to `limit` that arrived after that change, and returns the change that they reach.
  uint64_t list(uint64_t after, size_t limit, std::vector<Erasure>& erasures) const {
    for (auto next = by_change_.upper_bound(after); next != by_change_.end(); ++next) {
      if (limit-- == 0) return next->first - 1;
      erasures.push_back(items_.at(next->second).erasure);
    }
    return head_;
  }

 private:
  std::map<StreamId, Item> items_;
  std::map<uint64_t, StreamId> by_change_;
  std::set<std::pair<Micros, StreamId>> by_time_;
  uint64_t head_ = 0;
};

}  // namespace moehub
