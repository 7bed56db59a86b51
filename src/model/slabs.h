#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <set>
#include <span>
#include <utility>

#include "kernels/page_pool.h"

namespace moehub {

// Cuts slabs of a pool into pages of one size, so any free page serves. Pages that are taken together lie in
// order where they can, since attention reads small ones up to half as fast again that way. For one thread at
// a time.
class Slabs {
 public:
  // With more than this free, pages are scattered rather than cut from another slab.
  static constexpr size_t kMostSkippedBytes = 8 << 20;

  Slabs(PagePool& pool, size_t page_bytes);

  void take(std::span<uint8_t*> pages);
  void give_back(std::span<uint8_t* const> pages);
  size_t free_bytes() const { return free_bytes_; }

 private:
  using Gaps = std::map<uint8_t*, size_t>;

  void give_back(uint8_t* start, size_t bytes);
  void add_gap(uint8_t* start, size_t bytes);
  size_t remove_gap(Gaps::iterator gap);

  PagePool& pool_;
  size_t page_bytes_;
  size_t slab_bytes_;
  size_t free_bytes_ = 0;
  std::map<uint8_t*, Pages> slabs_;
  Gaps gaps_;  // the bytes of neighbouring free pages of one slab, by their start
  std::set<std::pair<size_t, uint8_t*>> gaps_by_size_;
};

}  // namespace moehub
