#include "kernels/page_pool.h"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>

#include "kernels/layouts.h"

namespace moehub {
namespace {

constexpr size_t kLeastMapping = 32 * kHugePage;

// Several caches of a small model.
constexpr size_t kReserveBytes = 2 * kHugePage;

auto range_of(uintptr_t start, size_t bytes) {
  return boost::icl::interval<uintptr_t>::right_open(start, start + bytes);
}

// NOLINTNEXTLINE(performance-no-int-to-ptr): the sets order addresses as numbers
uint8_t* pointer_to(uintptr_t address) { return reinterpret_cast<uint8_t*>(address); }

auto first_fit(const auto& ranges, size_t bytes) {
  return std::find_if(ranges.begin(), ranges.end(),
                      [&](const auto& range) { return boost::icl::length(range) >= bytes; });
}

}  // namespace

Pages PagePool::take(size_t bytes) {
  bytes = round_up(std::max<size_t>(bytes, 1), getpagesize());
  const std::lock_guard lock(mutex_);
  if (first_fit(spare_, bytes) == spare_.end()) add_spare(bytes);
  const uintptr_t start = first_fit(spare_, bytes)->lower();
  spare_ -= range_of(start, bytes);
  if (first_fit(spare_, kReserveBytes) == spare_.end() &&
      boost::icl::length(spare_) + 2 * kReserveBytes <= most_spare_bytes_) {
    add_spare(kReserveBytes);
  }
  return {pointer_to(start), [this, start, bytes](uint8_t*) { give_back(start, bytes); }};
}

void PagePool::stay_ahead(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  while (spare_added_.wait(lock, stop, [this] { return !untouched_.empty(); })) {
    const uintptr_t start = untouched_.begin()->lower();
    const size_t bytes = std::min(boost::icl::length(*untouched_.begin()), kHugePage);
    untouched_ -= range_of(start, bytes);
    lock.unlock();
    madvise(pointer_to(start), bytes, MADV_POPULATE_WRITE);  // changes no contents
    lock.lock();
  }
}

// Up to the end of a huge page, since touching a part of one brings in all of it.
void PagePool::add_spare(size_t bytes) {
  if (first_fit(cold_, bytes) == cold_.end()) {
    const size_t size = round_up(std::max(bytes, kLeastMapping), kHugePage);
    cold_ +=
        range_of(reinterpret_cast<uintptr_t>(mappings_.emplace_back(allocate_huge_pages(size)).get()), size);
  }
  const Range fit = *first_fit(cold_, bytes);
  const Range warmed =
      Range::right_open(fit.lower(), std::min(fit.upper(), round_up(fit.lower() + bytes, kHugePage)));
  cold_ -= warmed;
  spare_ += warmed;
  untouched_ += warmed;
  spare_added_.notify_one();
}

void PagePool::give_back(uintptr_t start, size_t bytes) {
  const std::lock_guard lock(mutex_);
  spare_ += range_of(start, bytes);
  while (boost::icl::length(spare_) > most_spare_bytes_) {
    // The longest range splits the fewest huge pages for what it frees.
    const Range longest = *std::max_element(spare_.begin(), spare_.end(), [](const Range& a, const Range& b) {
      return boost::icl::length(a) < boost::icl::length(b);
    });
    madvise(pointer_to(longest.lower()), boost::icl::length(longest), MADV_DONTNEED);
    spare_ -= longest;
    untouched_ -= longest;
    cold_ += longest;
  }
}

}  // namespace moehub
