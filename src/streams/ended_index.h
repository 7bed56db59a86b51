#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "streams/disk_format.h"

namespace moehub {

// A few words for each finished record, in order of id, of change and of expiry. Trees, because growing a
// hash table of an hour's streams would stop the lane for milliseconds.
class EndedIndex {
 public:
  struct Item {
    EndedEntry entry;
    Micros due_wall = 0;
    uint64_t change = 0;
    MemberSet known_to = 0;
  };

  Item* find(const StreamId& id);
  // Counts as a change.
  void put(const StreamId& id, const EndedEntry& entry, Micros due_wall);
  void erase(const StreamId& id);
  void postpone(const StreamId& id, Micros due_wall);
  std::optional<StreamId> first_due(Micros wall) const;
  const std::map<StreamId, Item>& items() const { return items_; }
  size_t size() const { return items_.size(); }

  uint64_t head() const { return forgotten_ + changes_.size(); }
  // Appends what is left of the next `limit` changes, and returns the last one's number.
  uint64_t list(uint64_t after, size_t limit, std::vector<RecordSummary>& summaries) const;

 private:
  const Item* item_of_change(uint64_t change) const;

  std::map<StreamId, Item> items_;
  std::set<std::pair<Micros, StreamId>> by_due_;
  std::deque<StreamId> changes_;  // numbered from forgotten_ + 1
  uint64_t forgotten_ = 0;
};

}  // namespace moehub
