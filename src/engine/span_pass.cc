#include "engine/span_pass.h"

namespace moehub {
namespace {

// Bounds a healthy runner's silence, and how long a piece of a prompt holds up decoding.
constexpr Micros kTimeSlice = 500;

}  // namespace

void SpanPass::begin(std::shared_ptr<const PartWeights> weights, Micros now) {
  weights_ = std::move(weights);
  layer_index_ = 0;
  stage_ = Stage::kAttend;
  began_ = now;
  busy_us_ = 0;
  batch_.clear();
  for (const auto& [cache, waiting] : steps) {
    const Step& step = waiting.step;
    batch_.add_rows(cache->rows.storage.get(), step.position, step.count, step.hidden.data());
  }
}

bool SpanPass::advance(Dispatcher& dispatcher) {
  const Micros started = context_.clock.now();
  const bool finished = run_layers(dispatcher, started + kTimeSlice);
  busy_us_ += context_.clock.now() - started;
  return finished;
}

void SpanPass::run_to_end() {
  began_ = context_.clock.now();  // it may have waited behind another
  batch_.run_layers(weights_->layers, weights_->experts);
  collect_hidden();
  busy_us_ = context_.clock.now() - began_;
}

bool SpanPass::run_layers(Dispatcher& dispatcher, Micros slice_end) {
  do {
    const LayerWeights& layer = weights_->layers[layer_index_];
    if (!weights_->experts.empty()) {
      batch_.run_layers({&layer, 1}, {&weights_->experts[layer_index_], 1});
    } else if (!advance_with_remote_experts(layer, dispatcher)) {
      return false;
    }
    if (++layer_index_ == weights_->layers.size()) {
      collect_hidden();
      return true;
    }
  } while (context_.clock.now() < slice_end);
  return false;
}

// True once the layer is done.
bool SpanPass::advance_with_remote_experts(const LayerWeights& layer, Dispatcher& dispatcher) {
  if (stage_ == Stage::kAttend) {
    batch_.attend_and_route(layer);
    stage_ = Stage::kSharedExpert;
    // Returning lets the rows leave, so that the shared expert is computed while they travel.
    dispatcher.dispatch(batch_, rows(), layer.layer(), calls_open_);
    return false;
  }
  if (stage_ == Stage::kSharedExpert) batch_.add_shared_expert(layer);
  stage_ = Stage::kCombine;
  if (calls_open_ > 0) return false;
  batch_.finish_layer();
  stage_ = Stage::kAttend;
  return true;
}

void SpanPass::collect_hidden() {
  uint32_t row = 0;
  for (auto& [cache, waiting] : steps) {
    Bytes& hidden = waiting.step.hidden;
    std::copy_n(batch_.hidden(row).data(), hidden.size(), hidden.begin());
    row += waiting.step.count;
  }
  weights_.reset();
}

}  // namespace moehub
