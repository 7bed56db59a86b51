#include "streams/ended_index.h"

#include <algorithm>

namespace moehub {

EndedIndex::Item* EndedIndex::find(const StreamId& id) {
  const auto found = items_.find(id);
  return found == items_.end() ? nullptr : &found->second;
}

void EndedIndex::put(const StreamId& id, const EndedEntry& entry, Micros due_wall) {
  changes_.push_back(id);
  Item& item = items_[id];
  item.entry = entry;
  item.change = head();
  postpone(id, due_wall);
}

void EndedIndex::postpone(const StreamId& id, Micros due_wall) {
  by_due_.erase({std::exchange(items_.at(id).due_wall, due_wall), id});
  by_due_.emplace(due_wall, id);
}

void EndedIndex::erase(const StreamId& id) {
  by_due_.erase({items_.at(id).due_wall, id});
  items_.erase(id);
  for (; !changes_.empty() && item_of_change(forgotten_ + 1) == nullptr; ++forgotten_) changes_.pop_front();
}

std::optional<StreamId> EndedIndex::first_due(Micros wall) const {
  if (by_due_.empty() || by_due_.begin()->first > wall) return std::nullopt;
  return by_due_.begin()->second;
}

const EndedIndex::Item* EndedIndex::item_of_change(uint64_t change) const {
  const auto found = items_.find(changes_[change - forgotten_ - 1]);
  return found != items_.end() && found->second.change == change ? &found->second : nullptr;
}

uint64_t EndedIndex::list(uint64_t after, size_t limit, std::vector<RecordSummary>& summaries) const {
  after = std::clamp(after, forgotten_, head());
  const uint64_t last = std::min(head(), after + limit);
  for (uint64_t change = after + 1; change <= last; ++change) {
    if (const Item* item = item_of_change(change)) {
      summaries.push_back({.id = changes_[change - forgotten_ - 1],
                           .length = item->entry.length,
                           .saved = item->entry.length,
                           .ended_wall = item->entry.ended_wall});
    }
  }
  return last;
}

}  // namespace moehub
