#pragma once

#include <memory>
#include <vector>

#include "engine/context.h"
#include "engine/holdings.h"
#include "plan/cost_model.h"
#include "protocol/experts.h"

namespace moehub {

struct ReceivedCall {
  Address from;
  ExpertCall call;
  Micros arrived = 0;
  Address via;  // the hub that passed it on, if any
  size_t rows = 0;
};

// Calls for one shard and layer, which share a batch and so a pass over the weights.
class ExpertJob final : public Job {
 public:
  explicit ExpertJob(const EngineContext& context)
      : context_(context), batch_(context.config, is_heavy(context.config) ? context.machine.pool : nullptr) {
    takes_team = true;
  }

  // Set before it runs. The calls are well formed, and `weights` has their experts.
  std::vector<ReceivedCall> calls;
  std::shared_ptr<const ExpertWeights> weights;
  bool may_be_reused = true;  // and its calls

  bool run_slice() override;

  // Once done. The calls' rows follow each other.
  ByteView partials(size_t first_row, size_t rows) const {
    return {batch_.partial(first_row).data(), rows * partial_bytes(context_.config)};
  }
  // The rows of each of the shard's experts.
  std::span<const uint32_t> visits() const { return visits_; }
  Micros busy_us() const { return busy_us_; }

 private:
  void add_rows(const ExpertCall& call);

  EngineContext context_;
  ExpertBatch batch_;
  std::vector<uint32_t> visits_;
  std::vector<Choice> row_choices_;
  Micros busy_us_ = 0;
};

}  // namespace moehub
