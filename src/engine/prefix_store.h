#pragma once

#include <cstdint>
#include <list>
#include <map>
#include <utility>

#include "engine/stream_cache.h"

namespace moehub {

// Rows kept for later prompts that start alike. The least recently used go first.
class PrefixStore {
 public:
  // Each is a memory mapping, of which Linux gives a process 65,530.
  static constexpr size_t kMostEntries = 8192;

  // Null if absent; valid until the next change. Counts as a use.
  const CacheRows* find(PartId span, const PrefixKey& key) {
    const auto found = by_name_.find({span, key});
    if (found == by_name_.end()) return nullptr;
    by_age_.splice(by_age_.end(), by_age_, found->second);
    return &found->second->rows;
  }

  void add(PartId span, const PrefixKey& key, CacheRows rows) {
    if (by_name_.contains({span, key})) return;
    bytes_ += rows.bytes;
    by_name_[{span, key}] = by_age_.insert(by_age_.end(), {{span, key}, std::move(rows)});
  }

  void shrink_to(uint64_t bytes) {
    while (bytes_ > bytes || by_age_.size() > kMostEntries) {
      bytes_ -= by_age_.front().rows.bytes;
      by_name_.erase(by_age_.front().name);
      by_age_.pop_front();
    }
  }

 private:
  using Name = std::pair<PartId, PrefixKey>;
  struct Entry {
    Name name;
    CacheRows rows;
  };

  std::list<Entry> by_age_;
  std::map<Name, std::list<Entry>::iterator> by_name_;
  uint64_t bytes_ = 0;
};

}  // namespace moehub
