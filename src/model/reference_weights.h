#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "model/embedding.h"
#include "model/tensors.h"

namespace moehub {

// The reference's weights, as stored. A part is read when first asked for, and kept while the memory limit
// allows. Thread-safe.
class ReferenceWeights {
 public:
  struct Expert {
    Matrix gate_up;
    Matrix down;
  };
  struct Latent {
    Vector query_gains;
    Vector latent_gains;
    std::optional<Vector> index_gains;
    std::optional<Vector> index_bias;
    Matrix queries;
    Matrix fold;
    Matrix unfold;
  };
  struct Layer {
    Vector attention_gains;
    Matrix qkv;
    std::optional<Vector> head_gains;
    std::optional<Vector> sinks;
    std::optional<Latent> latent;
    Matrix attention_output;
    Vector expert_gains;
    Matrix router;  // empty in a dense layer
    std::optional<Vector> preferences;
    std::optional<Expert> shared;
  };
  struct Head {
    Embedding embedding;
    Vector gains;
    Matrix output;
  };
  // Owns the part only if there was no room to keep it.
  template <typename Part>
  using Loan = Result<std::shared_ptr<const Part>>;

  ReferenceWeights(const TensorSource& source, size_t memory_limit);

  Loan<Head> head();
  Loan<Layer> layer(uint32_t layer);
  Loan<Expert> expert(uint32_t layer, uint32_t expert);

 private:
  template <typename Part>
  struct Slot {
    std::atomic<const Part*> kept = nullptr;
    std::shared_ptr<const Part> owner;
  };

  template <typename Part>
  Loan<Part> borrow(Slot<Part>& slot, const auto& read_part);

  const TensorSource& source_;
  size_t memory_limit_;
  std::atomic<size_t> kept_bytes_ = 0;
  Slot<Head> head_;
  std::vector<Slot<Layer>> layers_;
  std::vector<Slot<Expert>> experts_;
};

}  // namespace moehub
