#pragma once

// How a sample of each kind is taken, on the thread that does the work, and how it is repeated. Without a
// tray in the context nothing is taken.

#include <memory>
#include <optional>
#include <random>
#include <span>
#include <string>
#include <vector>

#include "engine/context.h"
#include "engine/holdings.h"
#include "model/sampler.h"

namespace moehub {

struct WorkSample;

// One row in one layer of a pass, if a sample is due.
class LayerSampling {
 public:
  explicit LayerSampling(const EngineContext& context) : context_(context) {}

  // Before the pass's first layer. If this is true, offer() each run of rows that may be sampled.
  bool begin(PartId span);
  void offer(SpanCache* cache, size_t first_row, uint32_t position, uint32_t rows);
  // How many of the `most` layers from `layer` on may run between one before() and the next after().
  uint32_t layers_at_once(uint32_t layer, uint32_t most) const;
  // If not, before() and after() may be left out.
  bool looks_at(uint32_t layer) const;
  // While the batch's hidden states are still those that entered `layer`, and once they have left them all.
  void before(const Batch& batch, uint32_t layer);
  void after(const Batch& batch, uint32_t layer, uint32_t layers);

 private:
  EngineContext context_;
  std::minstd_rand dice_;
  PartId span_ = 0;
  uint32_t layer_ = 0;
  uint32_t rows_offered_ = 0;
  SpanCache* cache_ = nullptr;  // null unless a row is chosen
  size_t row_ = 0;
  uint32_t position_ = 0;
  Bytes input_;
  std::vector<int32_t> received_;
};

// Each after the work.
void sample_experts(const EngineContext& context, uint32_t layer, const ExpertBatch& batch);
void sample_draws(const EngineContext& context, std::span<const Draw> draws, const Sampler& sampler);
// `logits` is the first row's, and the next is `stride` further.
void sample_logits(const EngineContext& context, PartId span, IdRange ids, const QuantizedRows& inputs,
                   size_t rows, const int32_t* logits, size_t stride);

uint64_t digest_of(ByteView bytes);
// On one thread, with the weights of the sample's parts. Empty if it is not a sample of those.
std::optional<uint64_t> repeat(const EngineContext& context, const WorkSample& sample,
                               std::span<const std::shared_ptr<const PartWeights>> weights);
// For the operator, such as "the experts of layer 3".
std::string describe_work(const WorkSample& sample);

}  // namespace moehub
