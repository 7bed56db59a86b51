#pragma once

#include <memory>
#include <vector>

#include "engine/audit/samples.h"
#include "engine/context.h"
#include "engine/holdings.h"
#include "kernels/rows.h"
#include "protocol/head.h"

namespace moehub {

// A batch's logits for some ids, kept from one of its hub's calls to the next.
struct LogitTable {
  std::shared_ptr<Rows<int32_t>> logits;  // shared by the tables that one product computes
  std::vector<LogitSlice> rows;
  AnswerSampling sampling;  // the lane's, once it is computed
  // Only the lane uses these.
  bool is_computed = false;
  Micros used_at = 0;
};

struct HeadRequest {
  Address hub;
  Micros arrived = 0;
  HeadCall call;  // without its inputs
  std::shared_ptr<LogitTable> table;
  // Only the request that is to compute the table has these.
  std::shared_ptr<const PartWeights> weights;
  QuantizedRows inputs;
  size_t first_row = 0;  // among the logits
  std::vector<SliceAnswer> answers;
};

// Computes the logits that some requests need, and answers their questions.
class HeadJob final : public Job {
 public:
  // `pool` may be null.
  HeadJob(const EngineContext& context, ThreadPool* pool, std::vector<HeadRequest> all);

  bool run_slice() override;
  Micros busy_us() const { return busy_us_; }
  uint32_t logit_ps() const { return logit_ps_; }

  std::vector<HeadRequest> requests;

 private:
  void multiply();
  // Calls task(request, index) for every index below count(request).
  void for_each(const auto& count, const auto& task);

  const EngineContext& context_;
  const Kernels& kernel_;
  uint32_t width_;
  ThreadPool* pool_;
  Micros busy_us_ = 0;
  uint32_t logit_ps_ = 0;
};

}  // namespace moehub
