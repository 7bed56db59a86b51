#pragma once

#include <ranges>
#include <vector>

#include <absl/container/btree_set.h>
#include <xxhash.h>
#include <boost/sort/pdqsort/pdqsort.hpp>

#include "base/ids.h"

namespace moehub {

// Finds places by stream id, in eight bytes each. It keeps only a short digest, so the caller compares
// the ids.
class IdIndex {
 public:
  using Place = uint32_t;
  struct Entry {
    uint32_t digest;
    Place place;
  };

  void add(const StreamId& id, Place place) { entries_.insert(entry_of(id, place)); }
  void remove(const StreamId& id, Place place) { entries_.erase(entry_of(id, place)); }

  // In order of digest, which is nearly that of the stored keys.
  auto entries_from(uint32_t digest) const {
    return std::ranges::subrange(entries_.lower_bound(uint64_t{digest} << 32), entries_.end()) |
           std::views::transform(unpack);
  }

  auto candidates(const StreamId& id) const {
    const uint32_t digest = digest_of(id);
    return entries_from(digest) |
           std::views::take_while([digest](Entry one) { return one.digest == digest; }) |
           std::views::transform([](Entry one) { return one.place; });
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
      const Entry last = unpack(sorted[i - 1]);
      const Entry next = unpack(sorted[i]);
      if (last.digest == next.digest) shared.insert(shared.end(), {last.place, next.place});
    }
    return shared;
  }

 private:
  // The stored key's first bits, and then some that depend on the whole id.
  static uint32_t digest_of(const StreamId& id) {
    constexpr uint32_t kHashedBits = 0xfff;
    return __builtin_bswap32(id.high) ^ (XXH3_64bits(&id, sizeof id) & kHashedBits);
  }
  static uint64_t entry_of(const StreamId& id, Place place) { return uint64_t{digest_of(id)} << 32 | place; }
  static Entry unpack(uint64_t entry) {
    return {static_cast<uint32_t>(entry >> 32), static_cast<Place>(entry)};
  }

  absl::btree_set<uint64_t> entries_;
  std::vector<uint64_t> loaded_;
};

}  // namespace moehub
