#pragma once

// Asking for memory before it is needed. These are only hints, so an address may be stale or wrong.

#include <algorithm>
#include <cstddef>
#include <cstdint>

#include <boost/container/static_vector.hpp>

#include "kernels/layouts.h"

namespace moehub {

struct Extent {
  const uint8_t* data = nullptr;
  size_t bytes = 0;
};

// Into the second-level cache.
inline void fetch_lines(const void* from, size_t bytes) {
  for (size_t offset = 0; offset < bytes; offset += kCacheLine)
    __builtin_prefetch(static_cast<const uint8_t*>(from) + offset, 0, 2);
}

// What a waiting thread fetches, a little at a time, so that it soon looks for work again.
class FetchQueue {
 public:
  // It drops what is beyond `most_bytes` in all.
  void restart(size_t most_bytes) {
    extents_.clear();
    next_ = 0;
    room_ = most_bytes;
  }
  bool is_full() const { return room_ == 0 || extents_.size() == extents_.capacity(); }
  void add(Extent extent) {
    if (is_full() || extent.bytes == 0) return;
    extents_.push_back({extent.data, std::min(extent.bytes, room_)});
    room_ -= extents_.back().bytes;
  }

  bool is_empty() const { return next_ == extents_.size(); }
  void fetch_some() {
    constexpr size_t kBytesAtOnce = 2048;
    if (is_empty()) return;
    Extent& extent = extents_[next_];
    const size_t bytes = std::min(extent.bytes, kBytesAtOnce);
    fetch_lines(extent.data, bytes);
    extent = {extent.data + bytes, extent.bytes - bytes};
    next_ += extent.bytes == 0;
  }

 private:
  boost::container::static_vector<Extent, 16> extents_;
  size_t next_ = 0;
  size_t room_ = 0;
};

}  // namespace moehub
