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

bool SpanPass::run_layers(Dispatcher& dispatcher, Micros slice_end) {
  const bool experts_are_here = !weights_->experts.empty();
  for (;;) {
    const LayerWeights& layer = weights_->layers[layer_index_];
    switch (stage_) {
      case Stage::kAttend:
        batch_.attend_and_route(layer);
        stage_ = Stage::kSharedExpert;
        if (experts_are_here) {
          batch_.add_experts(weights_->experts[layer_index_]);
          break;
        }
        // Returning lets the rows leave, so that the shared expert is computed while they travel.
        dispatcher.dispatch(batch_, rows(), layer.layer(), calls_open_);
        return false;
      case Stage::kSharedExpert:
        batch_.add_shared_expert(layer);
        stage_ = Stage::kCombine;
        break;
      case Stage::kCombine:
        if (calls_open_ > 0) return false;
        batch_.finish_layer();
        stage_ = Stage::kAttend;
        if (++layer_index_ == weights_->layers.size()) {
          collect_hidden();
          return true;
        }
        if (context_.clock.now() >= slice_end) return false;
        break;
    }
  }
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
