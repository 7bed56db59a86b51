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

  size_t rows() const { return call.choices.back().row + 1; }
};

// Calls for one layer, which share a batch and so a pass over the weights.
class ExpertJob final : public Job {
 public:
  struct HeldShard {
    PartId part = 0;
    std::shared_ptr<const ExpertWeights> weights;
  };

  explicit ExpertJob(const EngineContext& context)
      : context_(context),
        batch_(context.config, context.tuning.heavy ? context.machine.pool : nullptr,
               reply_sizes(context.config, context.layout)) {
    takes_team = true;
  }

  // Set before it runs.
  std::vector<HeldShard> shards;
  std::vector<ReceivedCall> calls;  // each of which it can_serve()
  Micros ready_at = 0;
  bool may_be_reused = true;  // and its calls

  // Every row has from one to experts_per_token choices, all of them in `shards`.
  bool can_serve(const ExpertCall& call) const;
  bool run_slice() override;

  // Once done. The calls' rows follow each other.
  ByteView partials(size_t first_row, size_t rows) const { return batch_.partials(first_row, rows); }
  uint32_t rows_of(uint32_t expert) const { return rows_of_[expert]; }
  Micros began() const { return began_; }
  Micros busy_us() const { return busy_us_; }

 private:
  void add_rows(const ExpertCall& call);

  EngineContext context_;
  ExpertBatch batch_;
  std::vector<const ExpertWeights*> weights_;
  std::vector<uint32_t> rows_of_;
  std::vector<Choice> row_choices_;
  Micros began_ = 0;
  Micros busy_us_ = 0;
};

}  // namespace moehub
