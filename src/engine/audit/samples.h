#pragma once

// How a sample of each kind is taken, on the thread that does the work. Without a tray in the context nothing
// is taken. Work that only hubs can repeat names no parts.

#include <memory>
#include <optional>
#include <random>
#include <span>
#include <string>
#include <vector>

#include "engine/audit/results.h"
#include "engine/context.h"
#include "model/sampler.h"
#include "protocol/audits.h"

namespace moehub {

// One row in one layer of a pass, if a sample of such a row is due.
class LayerSampling {
 public:
  // Of a batch, with one cache.
  struct Run {
    SampleKind kind{};  // unless the layer or the position makes it another
    SpanCache* cache = nullptr;
    size_t first_row = 0;
    uint32_t position = 0;
    uint32_t rows = 0;
  };

  explicit LayerSampling(const EngineContext& context) : context_(context) {}

  // Before the pass's first layer: begin(), offer() for all of its rows, and choose().
  void begin(PartId span);
  void offer(const Run& run);
  void choose();
  // How many of the `most` layers from `layer` on may run between one before() and the next after().
  uint32_t layers_at_once(uint32_t layer, uint32_t most) const;
  // If not, before() and after() may be left out.
  bool looks_at(uint32_t layer) const;
  // While the batch's hidden states are still those that entered `layer`, and once they have left them all.
  void before(const Batch& batch, uint32_t layer);
  void after(Batch& batch, uint32_t layer, uint32_t layers);

 private:
  SampleKind kind_of(const Run& run, uint32_t index, uint32_t layer) const;
  void show(const Batch& batch, uint32_t layer, uint32_t layers) const;

  EngineContext context_;
  std::minstd_rand dice_{static_cast<uint32_t>(context_.seed + context_.clock.now())};
  PartId span_ = 0;
  uint32_t layer_ = 0;
  Micros began_ = 0;
  uint32_t rows_offered_ = 0;
  std::optional<Run> chosen_;  // of one row
  std::vector<Run> runs_;      // only for a bad core
  Bytes input_;
  std::vector<int32_t> received_;
};

// One row's way through the exchanges with a split head's holders, at a hub.
class SearchSampling {
 public:
  explicit SearchSampling(const EngineContext& context);
  ~SearchSampling();

  // `inputs` are the draws' rows, normalized.
  void begin(uint64_t batch, std::span<const Draw> draws, const QuantizedRows& inputs,
             std::span<const IdRange> slices);
  // Before the searches hear them. `answers` are by row, then slice.
  void note_answers(uint64_t batch, std::span<const TokenSearch> searches,
                    std::span<const SliceAnswer> answers);
  // None if the batch has failed.
  void note_entries(uint64_t batch, std::span<const std::vector<uint32_t>> entries);

 private:
  struct Search;

  const EngineContext& context_;
  std::unique_ptr<Search> search_;
};

// The same at a holder, which keeps it with a batch's logits. One of the row's answers is the sample.
class AnswerSampling {
 public:
  void begin(const EngineContext& context, PartId span, IdRange ids, const QuantizedRows& inputs,
             std::span<const std::optional<Steering>> steerings);
  void note_answer(const EngineContext& context, size_t row, const SliceQuestion& question,
                   const SliceAnswer& answer);

 private:
  std::shared_ptr<WorkSample> sample_;
  size_t row_ = 0;
  uint32_t answers_to_skip_ = 0;
};

// Instead of Batch::add_partials().
void add_and_sample_partials(const EngineContext& context, Batch& batch, std::span<const Partial> partials);
// Each after the work.
void sample_experts(const EngineContext& context, uint32_t layer, const ExpertBatch& batch);
void sample_embedding(const EngineContext& context, Token token, ByteView hidden);
void sample_draws(const EngineContext& context, std::span<const Draw> draws, const Sampler& sampler);
// `logits` is the first row's, and the next is `stride` further.
void sample_logits(const EngineContext& context, PartId span, IdRange ids, const QuantizedRows& inputs,
                   size_t rows, const int32_t* logits, size_t stride);

// For the operator, such as "the experts of layer 3".
std::string describe_work(const WorkSample& sample);

}  // namespace moehub
