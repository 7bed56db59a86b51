#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <span>

#include "base/clock.h"
#include "plan/stage_costs.h"

namespace moehub {

constexpr double kVisitsWorthARead = 30;

// What a whole layer costs for `rows`, in reads of an expert.
inline double layer_work(const ModelConfig& model, uint32_t rows) {
  constexpr double kDensePart = 4;
  return kDensePart + experts_reached(model, rows) + rows * model.experts_per_token / kVisitsWorthARead;
}

// A worker's usual time for one expert. Every change moves experts between owners or streams between runners,
// so the figure that it publishes stays as it is until it is clearly wrong.
class PaceMeter {
 public:
  // A server's. `visits` counts the rows of each expert.
  void add_job(std::span<const uint32_t> visits, Micros took) {
    for (const uint32_t rows : visits) work_ += (rows > 0) + rows / kVisitsWorthARead;
    took_ += took;
    if (++jobs_ == kJobsInASample) end_sample();
  }

  // A runner's, through a span that has its experts.
  void add_pass(const ModelConfig& model, uint32_t rows, uint32_t layers, Micros took) {
    work_ += layers * layer_work(model, rows);
    took_ += took;
    if (took_ >= kPassesInASample) end_sample();
  }

  // 0 until the first sample.
  uint32_t expert_ns() const { return published_; }

 private:
  static constexpr uint32_t kJobsInASample = 12;
  static constexpr Micros kPassesInASample = kSecond;

  void end_sample() {
    const double sample = 1000.0 * took_ / work_;
    // Clipped, so that one freeze does not pass for slowness.
    mean_ = mean_ == 0 ? sample : (mean_ + std::min(sample, 2 * mean_)) / 2;
    if (std::abs(mean_ - published_) > published_ / 8.0) published_ = std::min<double>(mean_, UINT32_MAX);
    work_ = 0;
    took_ = jobs_ = 0;
  }

  double work_ = 0;
  Micros took_ = 0;
  uint32_t jobs_ = 0;
  double mean_ = 0;
  uint32_t published_ = 0;
};

}  // namespace moehub
