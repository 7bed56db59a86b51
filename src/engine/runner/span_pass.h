#pragma once

#include <memory>
#include <vector>

#include "base/zones.h"
#include "engine/audit/samples.h"
#include "engine/context.h"
#include "engine/experts/dispatcher.h"
#include "engine/holdings.h"
#include "engine/runner/shared_slice.h"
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
  // Its part of this slice goes last, if there is one. In a lead, the last step is the whole slice's.
  SharedSlice* slice = nullptr;
  PartId span = 0;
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
  bool can_advance() const;
  void advance(Dispatcher& dispatcher);

  uint32_t streams() const;  // that are decoding
  bool decodes() const { return !steps.empty() && steps.front().open->batch.decoding; }
  bool has_own_pieces() const { return !steps.empty() && !steps.back().open->batch.decoding; }
  // Once done: the slice's part has come through every layer.
  bool has_part() const { return has_part_; }

  LayerExchange& exchange() { return exchange_; }
  Micros began() const { return began_; }
  Micros advanced_at() const { return advanced_at_; }
  // Once done: spent computing, by the thread that ran it.
  Micros busy_us() const { return busy_us_; }
  // The part of that for attention and projections, but for a slice's.
  Micros attention_us() const { return attention_us_; }
  // The same with a slice's. No other job interrupts these.
  Micros before_calls_us() const { return before_calls_us_; }
  uint32_t layers_done() const { return layer_index_; }
  // Even while a thread runs it.
  bool has_ended_a_layer_since(Micros time) const { return layer_ended_at_ > std::max<Micros>(time, 0); }
  uint32_t rows() const { return rows_; }
  // Once done: the new cache rows of the step that begins at `row`.
  SealedRows cache_rows(size_t row) const { return batch_->cache_rows(row); }

 private:
  // Of a layer whose experts are remote: what is to be done next.
  enum class Stage : uint8_t { kAttend, kSendPart, kAttendPart, kDispatch, kSharedExpert, kCombine };

  // Some of such a layer's arithmetic.
  class LayerJob final : public Job {
   public:
    LayerJob(SpanPass& pass, Zone zone, void (SpanPass::*work)()) : pass_(pass), zone_(zone), work_(work) {
      takes_team = is_done = true;
    }
    bool run_slice() override;

   private:
    SpanPass& pass_;
    Zone zone_;
    void (SpanPass::*work_)();
  };

  // All but that of a slice.
  std::span<const QueuedStep> whole_steps() const;
  ZoneWork zone_work() const {
    return {weights_->layers[layer_index_].layer(), rows_, exchange_.micro_batch};
  }
  void fill_batch();
  void choose_sample();
  void end();
  void finish_layer();
  bool nobody_reads_next_layer() const;
  void advance_with_remote_experts(Dispatcher& dispatcher);
  void begin_layer();
  void send_part();
  void begin_part();
  void dispatch(Dispatcher& dispatcher);
  void start(LayerJob& job);
  void start_with_shared_expert(LayerJob& job);
  // The jobs.
  void project_part();
  void attend();
  void attend_part();
  void add_shared_expert();
  // Small experts' layers take less time than handing them over would.
  bool hands_over() const { return context_.layout.in_step && context_.machine.executor; }

  EngineContext context_;
  Batch alone_;
  Batch shared_;
  Batch* batch_ = &alone_;
  std::vector<SpanCache*> storages_;  // by step
  std::shared_ptr<const PartWeights> weights_;
  uint32_t layer_index_ = 0;
  Stage stage_ = Stage::kAttend;
  LayerExchange exchange_;
  LayerSampling sampling_{context_};
  uint32_t rows_ = 0;
  size_t part_row_ = 0;  // in the batch
  bool has_part_ = false;
  bool part_goes_on_ = false;  // through this layer
  bool part_is_sound_ = false;
  LayerJob part_projection_{*this, Zone::kAttention, &SpanPass::project_part};
  LayerJob attention_{*this, Zone::kAttention, &SpanPass::attend};
  LayerJob part_attention_{*this, Zone::kAttention, &SpanPass::attend_part};
  LayerJob shared_expert_{*this, Zone::kSharedExpert, &SpanPass::add_shared_expert};
  std::optional<TimedZone> under_way_;
  std::optional<TimedZone> awaiting_replies_;
  Micros began_ = 0;
  Micros advanced_at_ = 0;
  std::atomic<Micros> layer_ended_at_ = 0;  // also in its last use
  Micros busy_us_ = 0;
  Micros attention_us_ = 0;
  Micros before_calls_us_ = 0;
};

}  // namespace moehub
