#pragma once

#include <memory>
#include <vector>

#include "engine/context.h"
#include "engine/experts/dispatcher.h"
#include "engine/holdings.h"
#include "engine/step_queue.h"

namespace moehub {

// One batch's pass through the layers of a span. It stops whenever its lane has something to send or has been
// busy for long, and is used again for the next batch. It must not move while under way.
class SpanPass {
 public:
  explicit SpanPass(const EngineContext& context) : context_(context), batch_(context.config, context.pool) {}

  // Filled before begin(), and emptied by the caller once finished.
  std::vector<StepQueue::Taken> steps;

  void begin(std::shared_ptr<const PartWeights> weights, Micros now);
  bool is_idle() const { return steps.empty(); }
  bool can_advance() const { return !is_idle() && (stage_ != Stage::kCombine || calls_open_ == 0); }
  // True once the last layer is done; the steps then carry their new hidden states.
  bool advance(Dispatcher& dispatcher);
  // Instead of advance(), for a span that has its experts. It touches only the pass and its caches' rows, so
  // any thread may call it.
  void run_to_end();

  Micros began() const { return began_; }
  // Spent computing, on whichever thread.
  Micros busy_us() const { return busy_us_; }
  uint32_t rows() const { return batch_.rows(); }
  // Once finished: the new cache rows of the step that begins at `row`.
  ByteView cache_rows(size_t row) const { return batch_.cache_rows(row); }

 private:
  enum class Stage : uint8_t { kAttend, kSharedExpert, kCombine };

  bool run_layers(Dispatcher& dispatcher, Micros slice_end);
  bool advance_with_remote_experts(const LayerWeights& layer, Dispatcher& dispatcher);
  void collect_hidden();

  EngineContext context_;
  Batch batch_;
  std::shared_ptr<const PartWeights> weights_;
  uint32_t layer_index_ = 0;
  Stage stage_ = Stage::kAttend;
  uint32_t calls_open_ = 0;
  Micros began_ = 0;
  Micros busy_us_ = 0;
};

}  // namespace moehub
