#pragma once

// Weights packed for the fast path. All are immutable once loaded, cheap to copy (copies share the memory)
// and usable from any thread. Loading blocks on the source, and may run on many threads at once. Whatever
// uses them reports a flipped bit before it returns (docs/internals/kernels.md).

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>

#include "base/result.h"
#include "base/wire.h"
#include "kernels/kernels.h"
#include "kernels/pages.h"
#include "kernels/rows.h"
#include "kernels/thread_pool.h"
#include "model/head_share.h"
#include "model/tensor_source.h"

namespace moehub {

struct Expert {
  PackedMatrix gate_up;  // in the order of gates_in_a_run()
  PackedMatrix down;     // directly after it in memory

  // Another of the same shape.
  Expert at(const uint8_t* data) const { return {gate_up.at(data), down.at(data + gate_up.bytes())}; }
};

// A view of gains, sinks or preferences. It is empty if the model has none.
struct PackedVector {
  std::span<const int32_t> values;
  uint8_t parity = 0;  // as its source gave it

  const int32_t* data() const { return values.data(); }
  bool is_intact() const { return byte_parity(parity_of(values)) == parity; }
};

// As LatentSpec. The index's two are empty in a layer without one.
struct LatentWeights {
  PackedVector query_gains;
  PackedVector latent_gains;
  PackedVector index_gains;
  PackedVector index_bias;
  PackedMatrix queries;
  PackedMatrix fold;
  PackedMatrix unfold;
};

// A layer's dense part: attention, norms, router and any shared expert.
class LayerWeights {
 public:
  static Result<LayerWeights> load(const TensorSource& source, uint32_t layer);
  // Of a layer with routed experts.
  static size_t bytes_for(const ModelConfig& config);
  static size_t bytes_for(const ModelConfig& config, uint32_t first_layer, uint32_t layer_count);

  uint32_t layer() const { return layer_; }

 private:
  friend class Batch;

  const Expert* shared() const { return shared_ ? &*shared_ : nullptr; }
  // Products check their own matrices.
  void check_vectors() const;

  uint32_t layer_ = 0;
  Pages memory_;
  PackedVector attention_gains_;
  PackedMatrix qkv_;
  PackedVector head_gains_;
  PackedVector sinks_;
  LatentWeights latent_;  // empty with ordinary attention
  PackedMatrix attention_output_;
  PackedVector expert_gains_;
  PackedMatrix router_;  // empty in a dense layer
  PackedVector preferences_;
  std::optional<Expert> shared_;
};

// Consecutive routed experts of one layer. Those of a dense layer are held, but take no memory and no rows.
class ExpertWeights {
 public:
  static Result<ExpertWeights> load(const TensorSource& source, uint32_t layer, uint32_t first_expert,
                                    uint32_t count, unsigned threads = 1);
  static size_t bytes_for(const ModelConfig& config, uint32_t count);

  uint32_t layer() const { return layer_; }
  uint32_t first_expert() const { return first_expert_; }
  uint32_t count() const { return count_; }
  bool holds(uint32_t expert) const { return expert - first_expert_ < count_; }
  // `id` must be held.
  Expert expert(uint32_t id) const { return first_.at(first_.gate_up.data + (id - first_expert_) * stride_); }

 private:
  uint32_t layer_ = 0;
  uint32_t first_expert_ = 0;
  uint32_t count_ = 0;
  Pages memory_;
  Expert first_;
  size_t stride_ = 0;
};

// The final norm, and a share of the output matrix.
class OutputHead {
 public:
  static Result<OutputHead> load(const TensorSource& source, const HeadShare& output);

  // What the output matrix reads of each compact hidden state.
  void normalize(std::span<const ByteView> hidden, QuantizedRows& out) const;
  // Fills row i of `out` from compact hidden state i, reading the output matrix once for all. Rows are padded
  // to a multiple of kTile. `pool` may be null. Only with the whole matrix.
  void logits(std::span<const ByteView> hidden, Rows<int32_t>& out, ThreadPool* pool = nullptr) const;

  uint32_t vocabulary() const { return config_.vocabulary; }
  uint32_t width() const { return config_.hidden; }
  const Kernels& kernel() const { return kernels(config_.arithmetic); }

 protected:
  ModelConfig config_;

 private:
  Pages memory_;
  PackedVector gains_;
  HeadShare output_;
};

// What a hub needs: the embedding, the final norm and, unless the workers hold it, the output matrix.
class HeadWeights : public OutputHead {
 public:
  static Result<HeadWeights> load(const TensorSource& source, bool is_split = false);
  static size_t bytes_for(const ModelConfig& config, bool is_split = false);

  // Writes hidden_bytes(). `token` must be in the vocabulary.
  void embed(Token token, uint8_t* hidden) const;

 private:
  Pages embedded_;  // each token's compact hidden state, and then its byte_parity()
};

}  // namespace moehub
