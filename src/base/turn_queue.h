#pragma once

#include <deque>
#include <map>
#include <utility>

#include "base/ids.h"

namespace moehub {

// A queue in which owners take turns, so that nobody waits behind all that another has asked for.
template <typename Item>
class TurnQueue {
 public:
  bool empty() const { return queues_.empty(); }
  void push(OwnerId owner, Item item) { queues_[owner].push_back(std::move(item)); }

  // The oldest item of the next owner. Needs one.
  Item pop() {
    auto next = queues_.upper_bound(last_served_);
    if (next == queues_.end()) next = queues_.begin();
    last_served_ = next->first;
    Item item = std::move(next->second.front());
    next->second.pop_front();
    if (next->second.empty()) queues_.erase(next);
    return item;
  }

  // Returns whether there was any.
  bool remove_if(const auto& unwanted) {
    size_t removed = 0;
    for (auto& [owner, queue] : queues_) removed += std::erase_if(queue, unwanted);
    std::erase_if(queues_, [](const auto& entry) { return entry.second.empty(); });
    return removed > 0;
  }

 private:
  std::map<OwnerId, std::deque<Item>> queues_;
  OwnerId last_served_ = 0;
};

}  // namespace moehub
