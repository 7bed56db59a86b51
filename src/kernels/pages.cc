#include "kernels/pages.h"

#include <sys/mman.h>

#include <algorithm>
#include <mutex>
#include <new>

#include "kernels/layouts.h"
#include "kernels/schedule.h"
#include "kernels/topology.h"

namespace moehub {
namespace {

Pages map_huge_pages(size_t bytes) {
  Pages mapping = allocate_lazy_pages(round_up(bytes, kHugePage) + kHugePage);
  const auto address = reinterpret_cast<uintptr_t>(mapping.get());
  uint8_t* aligned = mapping.get() + (round_up(address, kHugePage) - address);
  // A ragged end gets small pages rather than wasting most of a huge one. This is only advice.
  madvise(aligned, bytes / kHugePage * kHugePage, MADV_HUGEPAGE);
  placement().spread(aligned, round_up(bytes, kHugePage));
  // An overtaken thread may still be reading. Without the reset, a weak_ptr would keep the mapping.
  return {aligned, [mapping](uint8_t* /*start*/) mutable {
            await_overtaken_threads();
            mapping.reset();
          }};
}

}  // namespace

Pages allocate_lazy_pages(size_t bytes) {
  bytes = std::max<size_t>(bytes, 1);
  void* data =
      mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (data == MAP_FAILED) throw std::bad_alloc();
  return {static_cast<uint8_t*>(data), [bytes](uint8_t* start) { munmap(start, bytes); }};
}

Pages allocate_huge_pages(size_t bytes) {
  if (bytes >= kHugePage) return map_huge_pages(bytes);
  static std::mutex mutex;
  static std::weak_ptr<uint8_t> shared_page;
  static size_t used = 0;

  const std::lock_guard lock(mutex);
  Pages page = shared_page.lock();
  if (!page || used + bytes > kHugePage) {
    page = map_huge_pages(kHugePage);
    shared_page = page;
    used = 0;
  }
  uint8_t* start = page.get() + used;
  used += round_up(bytes, kCacheLine);
  return {page, start};
}

}  // namespace moehub
