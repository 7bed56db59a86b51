#pragma once

#include <memory>
#include <vector>

#include "engine/context.h"
#include "engine/experts/dispatcher.h"
#include "engine/holdings.h"
#include "engine/runner/step_queue.h"

namespace moehub {

// Some steps' way through the layers of a span, on the executor or on the lane. It is used again for the next
// steps, and must not move while under way.
class SpanPass final : public Job {
 public:
  explicit SpanPass(const EngineContext& context)
      : context_(context), alone_(context.config, nullptr), shared_(context.config, context.machine.pool) {}

  // Filled before begin(), and emptied by the caller once done.
  std::vector<QueuedStep> steps;
  bool on_lane = false;

  // Borrows the steps' caches. Set `is_urgent` and `takes_team` first.
  void begin(std::shared_ptr<const PartWeights> weights, Micros now);
  // For a span that has its experts. It touches only the pass, its steps' hidden states and their caches'
  // rows.
  bool run_slice() override;
  // On the lane instead of run_slice(), for any span. It stops whenever the lane has something to send.
  bool can_advance() const { return stage_ != Stage::kCombine || calls_open_ == 0; }
  void advance(Dispatcher& dispatcher);

  Micros began() const { return began_; }
  Micros advanced_at() const { return advanced_at_; }
  // Spent computing, by the thread that ran it.
  Micros busy_us() const { return busy_us_; }
  uint32_t rows() const { return batch_->rows(); }
  // Once done: the new cache rows of the step that begins at `row`.
  ByteView cache_rows(size_t row) const { return batch_->cache_rows(row); }

 private:
  enum class Stage : uint8_t { kAttend, kSharedExpert, kCombine };

  // Times `step`, which returns how many layers it has finished. True after the last.
  bool run_layers(const auto& step);
  bool advance_with_remote_experts(const LayerWeights& layer, Dispatcher& dispatcher);

  EngineContext context_;
  Batch alone_;
  Batch shared_;
  Batch* batch_ = &alone_;
  std::vector<SpanCache*> storages_;  // by step
  std::shared_ptr<const PartWeights> weights_;
  uint32_t layer_index_ = 0;
  Stage stage_ = Stage::kAttend;
  uint32_t calls_open_ = 0;
  Micros began_ = 0;
  Micros advanced_at_ = 0;
  Micros busy_us_ = 0;
};

}  // namespace moehub
