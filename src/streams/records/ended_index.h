#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "streams/store/disk_format.h"

namespace moehub {

// A few words for each finished record, in order of id, of change and of expiry. Trees, because growing a
// hash table of an hour's streams would stop the lane for milliseconds.
class EndedIndex {
 public:
  struct Item {
    EndedEntry entry;
    uint64_t change = 0;
  };

  const Item* find(const StreamId& id) const;
  // The id must be new. Counts as a change.
  void add(const StreamId& id, const EndedEntry& entry);
  void erase(const StreamId& id);
  std::optional<StreamId> first_expired(Micros wall) const;
  const std::map<StreamId, Item>& items() const { return items_; }
  size_t size() const { return items_.size(); }

  uint64_t head() const { return forgotten_ + changes_.size(); }
  // Appends what is left of the next `limit` changes, and returns the last one's number.
  uint64_t list(uint64_t after, size_t limit, std::vector<RecordSummary>& summaries) const;

 private:
  const Item* item_of_change(uint64_t change) const;

  std::map<StreamId, Item> items_;
  std::set<std::pair<Micros, StreamId>> by_expiry_;
  std::deque<StreamId> changes_;  // numbered from forgotten_ + 1
  uint64_t forgotten_ = 0;
};

}  // namespace moehub
