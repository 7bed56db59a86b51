#include "engine/hub/trial_steps.h"

#include "base/probe.h"
#include "engine/tuning/routes.h"
#include "engine/tuning/waits.h"

namespace moehub {

TrialSteps::TrialSteps(const EngineContext& context, const HeadWeights& head, RouteTable& routes)
    : context_(context), head_(head), routes_(routes), random_(~context.seed) {}

void TrialSteps::poll(Micros now) {
  if (now < due_) return;
  end(now);
  const std::vector<RouteTable::Resting> resting = routes_.ready_for_trial(now);
  if (!resting.empty()) send(resting[random_() % resting.size()], 0, now);
}

void TrialSteps::send(const RouteTable::Resting& resting, uint32_t quick_in_a_row, Micros now) {
  MOEHUB_PROBE("engine.runner_tried");
  const Step step{.id = {0, random_()}, .stamp = {1, 1}, .count = resting.rows, .capacity = resting.rows};
  const size_t row_bytes = hidden_bytes(context_.config);
  // The next hop is the hub, which ends it there.
  StepBatch batch{.hub = context_.transport.self(),
                  .serial = random_(),
                  .span = resting.span,
                  .decoding = true,
                  .route = Route(context_.layout.spans.size(), {.via_hub = true}),
                  .times = std::vector<HopTime>(resting.span),
                  .steps = {step},
                  .hidden = Bytes(step.count * row_bytes)};
  batch.route[resting.span].primary = resting.runner;
  for (uint32_t row = 0; row < step.count; ++row)
    head_.embed(random_() % context_.config.vocabulary, &batch.hidden[row * row_bytes]);
  context_.transport.send(resting.runner, batch);
  trial_ = {resting, quick_in_a_row, batch.serial, step};
  due_ = now + waits::kLongestTrial;
}

void TrialSteps::end(Micros now) {
  if (trial_) context_.transport.send(trial_->of.runner, Release{trial_->step.name(), trial_->step.stamp});
  trial_.reset();
  due_ = now + (context_.layout.in_step ? waits::kBetweenTrialsInStep : waits::kBetweenTrials);
}

bool TrialSteps::take(const Envelope& envelope, Micros now) {
  if (!trial_) return false;
  const Trial trial = *trial_;
  std::optional<HopTime> time;
  const auto read_time = [&](const auto& batch) {
    if (batch.serial == trial.serial && !batch.times.empty()) time = batch.times.back();
  };
  envelope.handle<StepBatch>(read_time);
  envelope.handle<BatchDone>(read_time);
  if (!time) return false;
  end(now);
  // A lone step waits for a round to gather. One without cache room takes no time, and so streams try it.
  if (Micros{time->compute_us} + (context_.tuning.gathers ? 0 : time->queue_us) > trial.of.quick_us)
    return true;
  if (trial.quick_in_a_row + 1 < kQuickTrialsToReturn) {
    send(trial.of, trial.quick_in_a_row + 1, now);
  } else {
    routes_.end_rest(trial.of);
  }
  return true;
}

}  // namespace moehub
