#include "kernels/page_pool.h"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>

#include "base/wiping.h"
#include "kernels/layouts.h"

namespace moehub {
namespace {

constexpr size_t kLeastMapping = 32 * kHugePage;

// Several caches of a small model.
constexpr size_t kLeastReserve = 2 * kHugePage;

auto range_of(uintptr_t start, size_t bytes) {
  return boost::icl::interval<uintptr_t>::right_open(start, start + bytes);
}

// NOLINTNEXTLINE(performance-no-int-to-ptr): the sets order addresses as numbers
uint8_t* pointer_to(uintptr_t address) { return reinterpret_cast<uint8_t*>(address); }

void advise(const auto& range, int advice) {
  madvise(pointer_to(range.lower()), boost::icl::length(range), advice);
}

auto first_fit(const auto& ranges, size_t bytes) {
  return std::find_if(ranges.begin(), ranges.end(),
                      [&](const auto& range) { return boost::icl::length(range) >= bytes; });
}

}  // namespace

Pages PagePool::take(size_t bytes) {
  bytes = round_up(std::max<size_t>(bytes, 1), getpagesize());
  const std::lock_guard lock(mutex_);
  const size_t reserve = std::min(bytes + std::max(bytes, kLeastReserve), most_spare_bytes_ / 2);
  if (bytes <= reserve && first_fit(spare_, reserve) == spare_.end() &&
      boost::icl::length(spare_) + reserve + kHugePage <= most_spare_bytes_) {
    wanted_bytes_ = reserve;
    running_low_.notify_one();
  }
  if (first_fit(spare_, bytes) == spare_.end()) {
    if (stays_ahead_) return allocate_lazy_pages(bytes);
    spare_ += take_cold(bytes);
  }
  const uintptr_t start = first_fit(spare_, bytes)->lower();
  spare_ -= range_of(start, bytes);
  return {pointer_to(start), [this, start, bytes](uint8_t*) { give_back(start, bytes); }};
}

void PagePool::stay_ahead(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  stays_ahead_ = true;
  while (running_low_.wait(lock, stop, [this] { return wanted_bytes_ > 0; })) {
    const Range range = take_cold(wanted_bytes_);
    lock.unlock();
    for (uintptr_t page = range.lower(); page < range.upper(); page += getpagesize()) *pointer_to(page) = 0;
    lock.lock();
    spare_ += range;
    wanted_bytes_ = 0;
  }
}

// Up to the end of a huge page, since touching a part of one brings in all of it.
PagePool::Range PagePool::take_cold(size_t bytes) {
  if (first_fit(cold_, bytes) == cold_.end()) {
    const size_t size = round_up(std::max(bytes, kLeastMapping), kHugePage);
    cold_ +=
        range_of(reinterpret_cast<uintptr_t>(mappings_.emplace_back(allocate_huge_pages(size)).get()), size);
  }
  const Range fit = *first_fit(cold_, bytes);
  const Range warmed =
      Range::right_open(fit.lower(), std::min(fit.upper(), round_up(fit.lower() + bytes, kHugePage)));
  cold_ -= warmed;
  advise(warmed, MADV_HUGEPAGE);
  return warmed;
}

void PagePool::give_back(uintptr_t start, size_t bytes) {
  const std::lock_guard lock(mutex_);
  spare_ += range_of(start, bytes);
  while (boost::icl::length(spare_) > most_spare_bytes_) {
    // The longest range splits the fewest huge pages for what it frees.
    const Range longest = *std::max_element(spare_.begin(), spare_.end(), [](const Range& a, const Range& b) {
      return boost::icl::length(a) < boost::icl::length(b);
    });
    // Or the kernel would in time fill the hole again, to make a huge page of its neighbours.
    advise(longest, MADV_NOHUGEPAGE);
    advise(longest, MADV_DONTNEED);
    spare_ -= longest;
    cold_ += longest;
  }
  if (!is_wiping()) return;
  for (const Range& kept : spare_& range_of(start, bytes))
    std::memset(pointer_to(kept.lower()), 0, boost::icl::length(kept));
}

}  // namespace moehub
