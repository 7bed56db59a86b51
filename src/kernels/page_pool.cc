#include "kernels/page_pool.h"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>

#include "kernels/layouts.h"

namespace moehub {
namespace {

constexpr size_t kLeastMapping = 32 * kHugePage;

using Range = boost::icl::interval_set<uintptr_t>::interval_type;

Range range_of(uintptr_t start, size_t bytes) { return Range::right_open(start, start + bytes); }

// NOLINTNEXTLINE(performance-no-int-to-ptr): the sets order addresses as numbers
uint8_t* pointer_to(uintptr_t address) { return reinterpret_cast<uint8_t*>(address); }

auto first_fit(const auto& ranges, size_t bytes) {
  return std::find_if(ranges.begin(), ranges.end(),
                      [&](const Range& range) { return boost::icl::length(range) >= bytes; });
}

}  // namespace

Pages PagePool::take(size_t bytes) {
  bytes = round_up(std::max<size_t>(bytes, 1), getpagesize());
  const std::lock_guard lock(mutex_);
  const auto fit = first_fit(spare_, bytes);
  const uintptr_t start = fit == spare_.end() ? warm_up(bytes) : fit->lower();
  spare_ -= range_of(start, bytes);
  return {pointer_to(start), [this, start, bytes](uint8_t*) { give_back(start, bytes); }};
}

// Touching part of a huge page brings in all of it, so the rest counts as spare.
uintptr_t PagePool::warm_up(size_t bytes) {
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
  // From the end of a spare range that this continues, or each huge page would leave a sliver.
  return spare_.find(fit.lower())->lower();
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
    cold_ += longest;
  }
}

}  // namespace moehub
