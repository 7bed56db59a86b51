#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>

#include "base/clock.h"
#include "engine/tuning/costs.h"
#include "plan/stage_costs.h"

namespace moehub {

// What a whole layer costs for `rows`, in reads of an expert.
inline double layer_work(const ModelConfig& model, uint32_t rows) {
  return kDensePartInReads + experts_reached(model, rows) +
         rows * model.experts_per_token / kVisitsWorthARead;
}

// A runner's usual time for one expert. Every change moves streams between runners, so the figure that it
// publishes stays as it is until it is clearly wrong.
class PaceMeter {
 public:
  // Through a span that has its experts.
  void add_pass(const ModelConfig& model, uint32_t rows, uint32_t layers, Micros took) {
    work_ += layers * layer_work(model, rows);
    took_ += took;
    if (took_ >= kPassesInASample) end_sample();
  }

  // 0 until the first sample.
  uint32_t expert_ns() const { return published_; }

 private:
  static constexpr Micros kPassesInASample = kSecond;

  void end_sample() {
    const double sample = 1000.0 * took_ / work_;
    mean_ = mean_ == 0 ? sample : (mean_ + std::min(sample, kMostBelievedRise * mean_)) / 2;
    if (std::abs(mean_ - published_) > published_ / 8.0) published_ = std::min<double>(mean_, UINT32_MAX);
    work_ = 0;
    took_ = 0;
  }

  double work_ = 0;
  Micros took_ = 0;
  double mean_ = 0;
  uint32_t published_ = 0;
};

}  // namespace moehub
