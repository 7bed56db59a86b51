#pragma once

#include <cstdint>
#include <list>
#include <map>
#include <utility>

#include "engine/cache/cache_rows.h"
#include "engine/cache/room_promises.h"

namespace moehub {

// Rows kept for later prompts that start alike. The least recently used go first, but for those that
// a promise holds.
class PrefixStore {
 public:
  // Each is a memory mapping, of which Linux gives a process 65,530.
  static constexpr size_t kMostEntries = 8192;

  explicit PrefixStore(const RoomPromises& promises) : promises_(promises) {}

  bool empty() const { return by_use_.empty(); }
  uint64_t bytes() const { return bytes_; }

  // Null if absent; valid until the next change. Counts as a use, since only a request that has the same text
  // can name it.
  const CacheRows* find(PartId span, const PrefixKey& key, Micros now) {
    const auto found = by_name_.find({span, key});
    if (found == by_name_.end()) return nullptr;
    found->second->used_at = now;
    by_use_.splice(by_use_.end(), by_use_, found->second);
    return &found->second->rows;
  }

  void add(PartId span, const KeptPrefix& prefix, CacheRows rows, Micros now) {
    if (find(span, prefix.key, now)) return;
    const Name name{span, prefix.key};
    bytes_ += rows.bytes();
    by_name_[name] = by_use_.insert(by_use_.end(), {name, prefix.length, std::move(rows), now, now});
  }

  void shrink_to(uint64_t bytes) {
    for (auto next = by_use_.begin();
         next != by_use_.end() && (bytes_ > bytes || by_use_.size() > kMostEntries);) {
      if (const auto entry = next++; !promises_.holds(entry->name.first, entry->name.second)) drop(entry);
    }
  }

  // Leaves nothing of streams that were last here before `time`. A prefix that has been used since stays, but
  // loses the rows with which its first stream went on.
  void forget_before(Micros time) {
    for (auto next = by_use_.begin(); next != by_use_.end();) {
      const auto entry = next++;
      if (entry->used_at < time) {
        drop(entry);
      } else if (entry->uncut_since < time) {
        entry->rows.cut_to(entry->length);
        entry->uncut_since = kNever;
      }
    }
  }

 private:
  using Name = std::pair<PartId, PrefixKey>;
  struct Entry {
    Name name;
    uint32_t length = 0;
    CacheRows rows;
    Micros used_at = 0;
    Micros uncut_since = 0;
  };

  void drop(std::list<Entry>::iterator entry) {
    bytes_ -= entry->rows.bytes();
    by_name_.erase(entry->name);
    by_use_.erase(entry);
  }

  const RoomPromises& promises_;
  std::list<Entry> by_use_;
  std::map<Name, std::list<Entry>::iterator> by_name_;
  uint64_t bytes_ = 0;
};

}  // namespace moehub
