#pragma once

#include <algorithm>
#include <cmath>
#include <list>

#include "engine/peers/usual_time.h"
#include "engine/runner/span_pass.h"
#include "engine/tuning/costs.h"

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
    const double ns = 1000.0 * pass.attention_us() / (work_of(pass) + kRowsChargedForARead);
    work_ns_.add_at_most(kMostBelievedRise, std::lround(std::min(ns, 1e9)));
  }

  void tell(RunnerPace& pace, Micros now) const {
    pace.work = std::lround(kRowsChargedForARead + (now < holds_until_ ? work_ : 0));
    pace.work_ns = work_ns_.mean();
  }

 private:
  double work_of(const SpanPass& pass) const {
    double work = 0;
    for (const QueuedStep& step : pass.steps)
      work += step.open->batch.decoding ? dense_work_at(model_, step.position) : 0;
    return work;
  }

  const ModelConfig& model_;
  double work_ = 0;
  UsualTime work_ns_;
  Micros holds_until_ = 0;  // unless another pass begins
};

}  // namespace moehub
