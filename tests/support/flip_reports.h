#pragma once

#include <mutex>
#include <string>
#include <utility>

#include "base/flipped_bit.h"

namespace moehub {

// While it lives, a flipped bit is noted and the process goes on.
class FlipReports {
 public:
  FlipReports() = default;
  FlipReports(const FlipReports&) = delete;
  FlipReports& operator=(const FlipReports&) = delete;
  ~FlipReports() { handle_flipped_bits(before_); }

  // The first place that was reported since the last call, or "".
  std::string take() {
    const std::lock_guard lock(mutex_);
    return std::exchange(place_, {});
  }

 private:
  std::mutex mutex_;
  std::string place_;
  FlipHandler before_ = handle_flipped_bits([this](std::string_view where) {
    const std::lock_guard lock(mutex_);
    if (place_.empty()) place_ = where;
  });
};

}  // namespace moehub
