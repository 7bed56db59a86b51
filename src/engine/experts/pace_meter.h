#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <span>

#include "base/clock.h"

namespace moehub {

// An expert server's usual time for one expert. Every change moves experts between owners, so the figure that
// it publishes stays as it is until it is clearly wrong.
class PaceMeter {
 public:
  // `visits` counts the rows of each expert.
  void add_job(std::span<const uint32_t> visits, Micros took) {
    for (const uint32_t rows : visits) work_ += (rows > 0) + rows / kVisitsWorthARead;
    took_ += took;
    if (++jobs_ < kJobsInASample) return;
    const double sample = 1000.0 * took_ / work_;
    // Clipped, so that one freeze does not pass for slowness.
    mean_ = mean_ == 0 ? sample : (mean_ + std::min(sample, 2 * mean_)) / 2;
    if (std::abs(mean_ - published_) > published_ / 8.0) published_ = std::min<double>(mean_, UINT32_MAX);
    work_ = 0;
    took_ = jobs_ = 0;
  }

  uint32_t expert_ns() const { return published_; }

 private:
  static constexpr double kVisitsWorthARead = 30;
  static constexpr uint32_t kJobsInASample = 12;

  double work_ = 0;
  Micros took_ = 0;
  uint32_t jobs_ = 0;
  double mean_ = 0;
  uint32_t published_ = 0;
};

}  // namespace moehub
