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
  // Idle threads join in, but unlike one that takes the team it does not wait for another to end.
  bool welcomes_help = false;
  bool may_be_reused = true;

  // Borrows the steps' caches. Set the flags first.
  void begin(std::shared_ptr<const PartWeights> weights, Micros now);
  // For a span that has its experts. It touches only the pass, its steps' hidden states and their caches'
  // rows.
  bool run_slice() override;
  // On the lane instead of run_slice(), for any span. It stops whenever the lane has something to send.
  bool can_advance() const {
    return (!is_lent_ || layer_job_.is_done) && (stage_ != Stage::kCombine || combiner_.calls_open == 0);
  }
  void advance(Dispatcher& dispatcher);

  Micros began() const { return began_; }
  Micros advanced_at() const { return advanced_at_; }
  // Spent computing, by the thread that ran it.
  Micros busy_us() const { return busy_us_; }
  uint32_t layers_done() const { return layer_index_; }
  uint32_t rows() const { return batch_->rows(); }
  // Once done: the new cache rows of the step that begins at `row`.
  ByteView cache_rows(size_t row) const { return batch_->cache_rows(row); }

 private:
  enum class Stage : uint8_t { kAttend, kDispatch, kSharedExpert, kCombine };

  // The arithmetic of one stage of a layer whose experts are remote.
  struct LayerJob final : Job {
    bool run_slice() override;

    const Clock* clock = nullptr;
    Batch* batch = nullptr;
    const LayerWeights* weights = nullptr;
    void (Batch::*stage)(const LayerWeights&) = nullptr;
    Micros busy_us = 0;
  };

  // Times `step`, which returns how many layers it has finished. True after the last.
  bool run_layers(const auto& step);
  bool nobody_reads_next_layer() const;
  size_t fill_last_caches();
  bool advance_with_remote_experts(const LayerWeights& layer, Dispatcher& dispatcher);
  // Small experts' layers take less time than handing them over would.
  bool hands_over() const { return context_.layout.in_step && context_.machine.executor; }
  // False if it is left to the executor, so that the lane can answer meanwhile.
  bool compute(void (Batch::*stage)(const LayerWeights&), const LayerWeights& layer);

  EngineContext context_;
  Batch alone_;
  Batch shared_;
  Batch* batch_ = &alone_;
  std::vector<SpanCache*> storages_;  // by step
  std::shared_ptr<const PartWeights> weights_;
  uint32_t layer_index_ = 0;
  Stage stage_ = Stage::kAttend;
  Combiner combiner_;
  LayerJob layer_job_;
  bool is_lent_ = false;
  Micros began_ = 0;
  Micros advanced_at_ = 0;
  Micros busy_us_ = 0;
};

}  // namespace moehub
