#include "engine/runner/span_pass.h"

namespace moehub {

void SpanPass::begin(std::shared_ptr<const PartWeights> weights, Micros now) {
  weights_ = std::move(weights);
  layer_index_ = 0;
  stage_ = Stage::kAttend;
  began_ = advanced_at_ = now;
  busy_us_ = attention_.busy_us = shared_expert_.busy_us = 0;
  is_done = false;
  // The whole team waits for it, and only this runner for the shared expert of another pass.
  attention_.goes_first = true;
  batch_ = takes_team || welcomes_help ? &shared_ : &alone_;
  batch_->clear();
  exchange_ = {batch_, steps.front().open->batch.decoding};
  storages_.clear();
  for (const QueuedStep& step : steps) storages_.push_back(step.cache->lend(step.end));
}

void SpanPass::fill_batch() {
  began_ = context_.clock.now();
  for (size_t index = 0; index < steps.size(); ++index)
    batch_->add_rows(storages_[index], steps[index].position, steps[index].rows(),
                     steps[index].hidden.data());
}

void SpanPass::end() {
  for (size_t index = 0, row = 0; index < steps.size(); row += steps[index++].rows())
    std::copy_n(batch_->hidden(row).data(), steps[index].hidden.size(), steps[index].hidden.begin());
  weights_.reset();
}

// After each layer a piece gives way to decoding, and the lane to its messages.
bool SpanPass::run_slice() {
  const Micros started = context_.clock.now();
  if (layer_index_ == 0) fill_batch();
  const size_t left = weights_->layers.size() - layer_index_;
  const size_t count = is_urgent && !on_lane ? left : 1;
  if (nobody_reads_next_layer()) {
    batch_->fill_caches(weights_->layers.back());
  } else {
    batch_->run_layers(std::span(weights_->layers).subspan(layer_index_, count),
                       std::span(weights_->experts).subspan(layer_index_, count));
  }
  layer_index_ += count;
  if (count == left) end();
  busy_us_ += context_.clock.now() - started;
  return count == left;
}

// The model's last layer often attends to everything, and is then a good part of a long prompt's work.
bool SpanPass::nobody_reads_next_layer() const {
  return weights_->layers[layer_index_].layer() + 1 == context_.config.layers &&
         std::ranges::all_of(steps, [](const QueuedStep& it) { return it.open->batch.is_inside_prompt; });
}

bool SpanPass::can_advance() const {
  if (stage_ == Stage::kDispatch) return attention_.is_done;
  return stage_ != Stage::kCombine || (exchange_.calls_open == 0 && shared_expert_.is_done);
}

void SpanPass::advance(Dispatcher& dispatcher) {
  // Bounds how long the lane's messages wait.
  constexpr Micros kSliceUs = 200;
  advanced_at_ = context_.clock.now();
  if (weights_->experts.empty()) return advance_with_remote_experts(dispatcher);
  do {
    is_done = run_slice();
  } while (!is_done && context_.clock.now() < advanced_at_ + kSliceUs);
}

void SpanPass::advance_with_remote_experts(Dispatcher& dispatcher) {
  if (stage_ == Stage::kSharedExpert) {
    stage_ = Stage::kCombine;
    shared_expert_.run_slice();
    return;
  }
  if (stage_ == Stage::kCombine && ++layer_index_ == weights_->layers.size()) {
    batch_->finish_layer();
    end();
    is_done = true;
    return;
  }
  if (stage_ != Stage::kDispatch) {
    if (layer_index_ == 0) fill_batch();
    stage_ = Stage::kDispatch;
    if (hands_over()) {
      // They run in this order, so the second is under way while the lane sends the rows.
      context_.machine.executor->start(attention_);
      return context_.machine.executor->start(shared_expert_);
    }
    attention_.run_slice();
  }
  exchange_.layer = weights_->layers[layer_index_].layer();
  dispatcher.dispatch(exchange_);
  // Returning first lets the rows leave.
  stage_ = hands_over() ? Stage::kCombine : Stage::kSharedExpert;
}

void SpanPass::attend() {
  if (layer_index_ > 0) batch_->finish_layer();
  batch_->attend_and_route(weights_->layers[layer_index_]);
}

void SpanPass::add_shared_expert() { batch_->add_shared_expert(weights_->layers[layer_index_]); }

bool SpanPass::LayerJob::run_slice() {
  const Micros started = pass_.context_.clock.now();
  (pass_.*work_)();
  busy_us += pass_.context_.clock.now() - started;
  return true;
}

}  // namespace moehub
