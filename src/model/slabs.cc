#include "model/slabs.h"

#include <algorithm>

namespace moehub {

Slabs::Slabs(PagePool& pool, size_t page_bytes)
    : pool_(pool),
      page_bytes_(page_bytes),
      slab_bytes_(std::max<size_t>(1, kHugePage / 2 / page_bytes) * page_bytes) {}

// From the smallest gap that fits, so that large ones last and slabs can empty. Failing that, the largest.
void Slabs::take(std::span<uint8_t*> pages) {
  while (!pages.empty()) {
    const size_t wanted = std::min(pages.size() * page_bytes_, slab_bytes_);
    auto fit = gaps_by_size_.lower_bound({wanted, nullptr});
    if (fit == gaps_by_size_.end() && free_bytes_ <= kMostSkippedBytes) {
      const Pages slab = pool_.take(slab_bytes_);
      slabs_[slab.get()] = slab;
      add_gap(slab.get(), slab_bytes_);
    }
    if (fit == gaps_by_size_.end()) --fit;
    auto [bytes, start] = *fit;
    remove_gap(gaps_.find(start));
    for (; bytes > 0 && !pages.empty(); bytes -= page_bytes_, pages = pages.subspan(1))
      pages.front() = std::exchange(start, start + page_bytes_);
    if (bytes > 0) add_gap(start, bytes);
  }
}

void Slabs::give_back(std::span<uint8_t* const> pages) {
  while (!pages.empty()) {
    size_t count = 1;
    while (count < pages.size() && pages[count] == pages[0] + count * page_bytes_ &&
           !slabs_.contains(pages[count]))
      ++count;
    give_back(pages[0], count * page_bytes_);
    pages = pages.subspan(count);
  }
}

void Slabs::give_back(uint8_t* start, size_t bytes) {
  if (const auto after = gaps_.find(start + bytes); after != gaps_.end() && !slabs_.contains(after->first))
    bytes += remove_gap(after);
  if (const auto after = gaps_.lower_bound(start); after != gaps_.begin() && !slabs_.contains(start)) {
    if (const auto before = std::prev(after); before->first + before->second == start) {
      start = before->first;
      bytes += remove_gap(before);
    }
  }
  const bool has_empty_slab = !gaps_by_size_.empty() && gaps_by_size_.rbegin()->first == slab_bytes_;
  if (bytes == slab_bytes_ && has_empty_slab) {
    slabs_.erase(start);
  } else {
    add_gap(start, bytes);
  }
}

void Slabs::add_gap(uint8_t* start, size_t bytes) {
  gaps_[start] = bytes;
  gaps_by_size_.emplace(bytes, start);
  free_bytes_ += bytes;
}

size_t Slabs::remove_gap(Gaps::iterator gap) {
  const auto [start, bytes] = *gap;
  gaps_.erase(gap);
  gaps_by_size_.erase({bytes, start});
  free_bytes_ -= bytes;
  return bytes;
}

}  // namespace moehub
