#include "streams/records/ended_index.h"

#include <algorithm>

namespace moehub {

const EndedIndex::Item* EndedIndex::find(const StreamId& id) const {
  const auto found = items_.find(id);
  return found == items_.end() ? nullptr : &found->second;
}

void EndedIndex::add(const StreamId& id, const EndedEntry& entry) {
  changes_.push_back(id);
  items_.emplace(id, Item{entry, head()});
  by_expiry_.emplace(entry.expires_wall, id);
}

void EndedIndex::erase(const StreamId& id) {
  by_expiry_.erase({items_.at(id).entry.expires_wall, id});
  items_.erase(id);
  for (; !changes_.empty() && item_of_change(forgotten_ + 1) == nullptr; ++forgotten_) changes_.pop_front();
}

std::optional<StreamId> EndedIndex::first_expired(Micros wall) const {
  if (by_expiry_.empty() || by_expiry_.begin()->first > wall) return std::nullopt;
  return by_expiry_.begin()->second;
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
                           .created_wall = item->entry.created_wall,
                           .ended = true});
    }
  }
  return last;
}

}  // namespace moehub
