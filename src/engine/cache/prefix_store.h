#pragma once

#include <cstdint>
#include <list>
#include <map>
#include <utility>

#include "engine/cache/cache_rows.h"

namespace moehub {

// Rows kept for later prompts that start alike. The least recently used go first.
class PrefixStore {
 public:
  // Each is a memory mapping, of which Linux gives a process 65,530.
  static constexpr size_t kMostEntries = 8192;

  bool empty() const { return by_use_.empty(); }

  // Null if absent; valid until the next change. Counts as a use.
  const CacheRows* find(PartId span, const PrefixKey& key) {
    const auto found = by_name_.find({span, key});
    if (found == by_name_.end()) return nullptr;
    by_use_.splice(by_use_.end(), by_use_, found->second);
    return &found->second->rows;
  }

  void add(PartId span, const PrefixKey& key, CacheRows rows, Micros now) {
    if (by_name_.contains({span, key})) return;
    bytes_ += rows.bytes();
    by_name_[{span, key}] = by_use_.insert(by_use_.end(), {{span, key}, std::move(rows), now});
  }

  void shrink_to(uint64_t bytes) {
    while (bytes_ > bytes || by_use_.size() > kMostEntries) drop(by_use_.begin());
  }

  void drop_added_before(Micros time) {
    for (auto next = by_use_.begin(); next != by_use_.end();) {
      if (const auto entry = next++; entry->added_at < time) drop(entry);
    }
  }

 private:
  using Name = std::pair<PartId, PrefixKey>;
  struct Entry {
    Name name;
    CacheRows rows;
    Micros added_at = 0;
  };

  void drop(std::list<Entry>::iterator entry) {
    bytes_ -= entry->rows.bytes();
    by_name_.erase(entry->name);
    by_use_.erase(entry);
  }

  std::list<Entry> by_use_;
  std::map<Name, std::list<Entry>::iterator> by_name_;
  uint64_t bytes_ = 0;
};

}  // namespace moehub
