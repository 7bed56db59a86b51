#pragma once

#include <condition_variable>
#include <cstddef>
#include <cstdint>
#include <mutex>
#include <stop_token>
#include <vector>

#include <boost/icl/interval_set.hpp>

#include "kernels/pages.h"

namespace moehub {

// Huge pages for blocks that come and go. In small pages, a decoding row missed the TLB several times in
// every layer. Freed memory is used again as it is, and what passes `most_spare_bytes` goes back to the
// system. It must outlive its blocks.
class PagePool {
 public:
  explicit PagePool(size_t most_spare_bytes) : most_spare_bytes_(most_spare_bytes) {}

  // Not zeroed. Any thread may take and free blocks.
  Pages take(size_t bytes);
  // Brings memory in before take() needs it, until stopped. A fresh huge page can take milliseconds,
  // so a burst that outruns this gets small pages, which cost nothing until they are touched.
  void stay_ahead(const std::stop_token& stop);

 private:
  using Ranges = boost::icl::interval_set<uintptr_t>;
  using Range = Ranges::interval_type;

  Range take_cold(size_t bytes);
  void give_back(uintptr_t start, size_t bytes);

  const size_t most_spare_bytes_;
  std::mutex mutex_;
  std::condition_variable_any running_low_;
  bool stays_ahead_ = false;
  size_t wanted_bytes_ = 0;  // of stay_ahead()
  std::vector<Pages> mappings_;
  Ranges spare_;  // free, and still in memory
  Ranges cold_;   // free, and only addresses
};

}  // namespace moehub
