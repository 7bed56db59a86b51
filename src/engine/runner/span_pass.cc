#include "engine/runner/span_pass.h"

namespace moehub {

void SpanPass::begin(std::shared_ptr<const PartWeights> weights, Micros now) {
  weights_ = std::move(weights);
  layer_index_ = 0;
  stage_ = Stage::kAttend;
  began_ = advanced_at_ = now;
  busy_us_ = 0;
  is_done = false;
  batch_ = takes_team || welcomes_help ? &shared_ : &alone_;
  batch_->clear();
  combiner_.begin(*batch_);
  storages_.clear();
  for (const QueuedStep& step : steps) storages_.push_back(step.cache->lend(step.end()));
}

bool SpanPass::run_layers(const auto& step) {
  const Micros started = context_.clock.now();
  if (batch_->rows() == 0) {
    began_ = started;
    for (size_t index = 0; index < steps.size(); ++index)
      batch_->add_rows(storages_[index], steps[index].position, steps[index].rows(),
                       steps[index].hidden.data());
  }
  layer_index_ += step();
  const bool finished = layer_index_ == weights_->layers.size();
  for (size_t index = 0, row = 0; finished && index < steps.size(); row += steps[index++].rows())
    std::copy_n(batch_->hidden(row).data(), steps[index].hidden.size(), steps[index].hidden.begin());
  if (finished) weights_.reset();
  advanced_at_ = context_.clock.now();
  busy_us_ += advanced_at_ - started;
  return finished;
}

// After each layer a piece gives way to decoding, and the lane to its messages.
bool SpanPass::run_slice() {
  if (nobody_reads_next_layer()) return run_layers([this] { return fill_last_caches(); });
  return run_layers([this] {
    const size_t count = is_urgent && !on_lane ? weights_->layers.size() - layer_index_ : 1;
    batch_->run_layers(std::span(weights_->layers).subspan(layer_index_, count),
                       std::span(weights_->experts).subspan(layer_index_, count));
    return count;
  });
}

void SpanPass::advance(Dispatcher& dispatcher) {
  // Bounds how long the lane's messages wait.
  constexpr Micros kSliceUs = 200;
  const Micros slice_end = context_.clock.now() + kSliceUs;
  const auto one_layer = [&] {
    return advance_with_remote_experts(weights_->layers[layer_index_], dispatcher);
  };
  do {
    is_done = weights_->experts.empty() ? run_layers(one_layer) : run_slice();
  } while (!is_done && stage_ == Stage::kAttend && context_.clock.now() < slice_end);
}

bool SpanPass::nobody_reads_next_layer() const {
  return weights_->layers[layer_index_].layer() + 1 == context_.config.layers &&
         std::ranges::all_of(steps, [](const QueuedStep& it) { return it.open->batch.is_inside_prompt; });
}

// The model's last layer often attends to everything, and is then a good part of a long prompt's work.
size_t SpanPass::fill_last_caches() {
  batch_->fill_caches(weights_->layers.back());
  return 1;
}

// True once the layer is done.
bool SpanPass::advance_with_remote_experts(const LayerWeights& layer, Dispatcher& dispatcher) {
  if (std::exchange(is_lent_, false)) {
    busy_us_ += layer_job_.busy_us;
    combiner_.take_back();
  }
  if (stage_ == Stage::kAttend) {
    stage_ = Stage::kDispatch;
    if (!compute(&Batch::attend_and_route, layer)) return false;
  }
  if (stage_ == Stage::kDispatch) {
    stage_ = Stage::kSharedExpert;
    dispatcher.dispatch(combiner_, layer.layer());
    // Returning lets the rows leave, so that the shared expert is computed while they travel.
    if (!hands_over()) return false;
  }
  if (std::exchange(stage_, Stage::kCombine) == Stage::kSharedExpert &&
      !compute(&Batch::add_shared_expert, layer))
    return false;
  if (combiner_.calls_open > 0) return false;
  batch_->finish_layer();
  stage_ = Stage::kAttend;
  return true;
}

bool SpanPass::compute(void (Batch::*stage)(const LayerWeights&), const LayerWeights& layer) {
  if (!hands_over()) {
    (batch_->*stage)(layer);
    return true;
  }
  is_lent_ = true;
  combiner_.lend();
  layer_job_.takes_team = takes_team;
  layer_job_.clock = &context_.clock;
  layer_job_.batch = batch_;
  layer_job_.weights = &layer;
  layer_job_.stage = stage;
  context_.machine.executor->start(layer_job_);
  return false;
}

bool SpanPass::LayerJob::run_slice() {
  const Micros started = clock->now();
  (batch->*stage)(*weights);
  busy_us = clock->now() - started;
  return true;
}

}  // namespace moehub
