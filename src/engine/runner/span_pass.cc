#include "engine/runner/span_pass.h"

namespace moehub {

void SpanPass::begin(std::shared_ptr<const PartWeights> weights, Micros now) {
  weights_ = std::move(weights);
  layer_index_ = 0;
  stage_ = Stage::kAttend;
  began_ = advanced_at_ = now;
  busy_us_ = 0;
  is_done = false;
  batch_ = takes_team ? &shared_ : &alone_;
  batch_->clear();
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

// A piece gives way to decoding after each layer.
bool SpanPass::run_slice() {
  return run_layers([this] {
    const size_t count = is_urgent ? weights_->layers.size() - layer_index_ : 1;
    batch_->run_layers(std::span(weights_->layers).subspan(layer_index_, count),
                       std::span(weights_->experts).subspan(layer_index_, count));
    return count;
  });
}

void SpanPass::advance(Dispatcher& dispatcher) {
  // Bounds how long the lane's messages wait.
  constexpr Micros kSliceUs = 500;
  const Micros slice_end = context_.clock.now() + kSliceUs;
  const auto one_layer = [&] {
    return advance_with_remote_experts(weights_->layers[layer_index_], dispatcher);
  };
  do {
    is_done = weights_->experts.empty() ? run_layers(one_layer) : run_slice();
  } while (!is_done && stage_ == Stage::kAttend && context_.clock.now() < slice_end);
}

// True once the layer is done.
bool SpanPass::advance_with_remote_experts(const LayerWeights& layer, Dispatcher& dispatcher) {
  if (stage_ == Stage::kAttend) {
    batch_->attend_and_route(layer);
    stage_ = Stage::kSharedExpert;
    // Returning lets the rows leave, so that the shared expert is computed while they travel.
    dispatcher.dispatch(*batch_, rows(), layer.layer(), calls_open_);
    return false;
  }
  if (stage_ == Stage::kSharedExpert) batch_->add_shared_expert(layer);
  stage_ = Stage::kCombine;
  if (calls_open_ > 0) return false;
  batch_->finish_layer();
  stage_ = Stage::kAttend;
  return true;
}

}  // namespace moehub
