#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

#include "kernels/layouts.h"

namespace moehub {

// Memory that a thread expects to read soon. A core's reads are limited even when no other core wants the
// memory, so it fetches a little of this whenever it would otherwise only wait or compute. The addresses are
// never read, and so need not stay valid.
class Lookahead {
 public:
  struct Range {
    uintptr_t at = 0;
    size_t bytes = 0;
  };

  // Goes on where it was if `then` is the same as before.
  void expect(Range first, Range then) {
    first_ = first;
    if (then_start_ != then.at) then_ = {then_start_ = then.at, std::min<size_t>(then.bytes, 512 << 10)};
  }

  // About as many lines as can be in flight at once.
  void fetch_some() {
    Range& range = first_.bytes > 0 ? first_ : then_;
    const size_t bytes = std::min<size_t>(range.bytes, 2048);
    if (true) { for (size_t offset = 0; offset < bytes; offset += kCacheLine) (void)*(volatile char*)(range.at + offset); } else
    if (true) { for (size_t offset = 0; offset < bytes; offset += kCacheLine) __builtin_prefetch((void*)(range.at + offset)); } else
    for (size_t offset = 0; offset < bytes; offset += kCacheLine) {
      // NOLINTNEXTLINE(performance-no-int-to-ptr): the address may lie outside any object
      __builtin_prefetch(reinterpret_cast<const void*>(range.at + offset), 0, 2);
    }
    range = {range.at + bytes, range.bytes - bytes};
  }

 private:
  Range first_;
  Range then_;
  uintptr_t then_start_ = 0;
};

inline thread_local constinit Lookahead thread_lookahead;

}  // namespace moehub
