#pragma once

#include <algorithm>
#include <cmath>
#include <list>

#include "engine/runner/span_pass.h"
#include "engine/tuning.h"

namespace moehub {

// A runner's attention and projections, by which hubs even out the runners of a stage.
class WorkMeter {
 public:
  explicit WorkMeter(const ModelConfig& model) : model_(model) {}

  // `passes` are all that are under way.
  void note_begun(const std::list<SpanPass>& passes) {
    work_ = 0;
    for (const SpanPass& pass : passes) work_ += work_of(pass);
    holds_until_ = kNever;
  }

  void note_finished(const SpanPass& pass, Micros now) {
    holds_until_ = now + (now - pass.began());
    // A prompt's rows would be in the same time.
    if (!pass.decodes() || (pass.has_own_pieces() && !pass.slice)) return;
    const double ns = 1000.0 * pass.attention_us() / (work_of(pass) + kRowsWorthARead);
    // Clipped, so that one freeze does not pass for slowness.
    work_ns_ += work_ns_ == 0 ? ns : (std::min(ns, 2 * work_ns_) - work_ns_) / kSmoothing;
  }

  void tell(RunnerPace& pace, Micros now) const {
    pace.work = std::lround(kRowsWorthARead + (now < holds_until_ ? work_ : 0));
    pace.work_ns = std::lround(std::min(work_ns_, 1e9));
  }

 private:
  static constexpr double kRowsWorthARead = 8;
  static constexpr double kSmoothing = 8;

  double work_of(const SpanPass& pass) const {
    double work = 0;
    for (const QueuedStep& step : pass.steps)
      work += step.open->batch.decoding ? dense_work_at(model_, step.position) : 0;
    return work;
  }

  const ModelConfig& model_;
  double work_ = 0;
  double work_ns_ = 0;
  Micros holds_until_ = 0;  // unless another pass begins
};

}  // namespace moehub
