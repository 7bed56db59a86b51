#pragma once

#include <ranges>
#include <vector>

#include <absl/container/btree_set.h>
#include <xxhash.h>
#include <boost/sort/pdqsort/pdqsort.hpp>

#include "base/ids.h"

namespace moehub {

// Finds places by stream id, in eight bytes each. It keeps only a short hash, so the caller compares the ids.
class IdIndex {
 public:
  using Place = uint32_t;

  void add(const StreamId& id, Place place) { entries_.insert(entry_of(id, place)); }
  void remove(const StreamId& id, Place place) { entries_.erase(entry_of(id, place)); }

  auto candidates(const StreamId& id) const {
    const uint64_t first = entry_of(id, 0);
    return std::ranges::subrange(entries_.lower_bound(first), entries_.end()) |
           std::views::take_while([first](uint64_t entry) { return share_hash(entry, first); }) |
           std::views::transform(place_in);
  }

  // Several times as fast as add(), and fills the tree's nodes. These are found after finish_loading().
  void load(const StreamId& id, Place place) { loaded_.push_back(entry_of(id, place)); }

  // Returns the loaded places that may have the id of another.
  std::vector<Place> finish_loading() {
    std::vector<uint64_t> sorted = std::exchange(loaded_, {});
    boost::sort::pdqsort(sorted.begin(), sorted.end());
    entries_.insert(sorted.begin(), sorted.end());
    std::vector<Place> shared;
    for (size_t i = 1; i < sorted.size(); ++i) {
      if (share_hash(sorted[i - 1], sorted[i]))
        shared.insert(shared.end(), {place_in(sorted[i - 1]), place_in(sorted[i])});
    }
    return shared;
  }

 private:
  static uint64_t entry_of(const StreamId& id, Place place) { return XXH3_64bits(&id, sizeof id) << 32 | place; }
  static Place place_in(uint64_t entry) { return static_cast<Place>(entry); }
  static bool share_hash(uint64_t left, uint64_t right) { return left >> 32 == right >> 32; }

  absl::btree_set<uint64_t> entries_;
  std::vector<uint64_t> loaded_;
};

}  // namespace moehub
