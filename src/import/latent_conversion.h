#pragma once

// The real numbers of a latent layer's attention in the folder's form. docs/reference/latent-attention.md
// lists the changes. Each of these tensors depends on several of the checkpoint's, so a layer is converted at
// once.

#include <cstdint>
#include <map>
#include <mutex>
#include <vector>

#include "import/architecture.h"
#include "import/ingredient.h"

namespace moehub {

// Named as in the checkpoint.
struct LatentIngredients {
  LatentIngredients(const Architecture& architecture, uint32_t layer);

  Ingredient input_layernorm, q_a_proj, q_a_layernorm, q_b_proj;
  Ingredient kv_a_proj_with_mqa, kv_a_layernorm, kv_b_proj, o_proj;
  // Of the indexer.
  Ingredient wk, weights_proj, wq_b, k_norm, k_norm_bias;
};

struct LatentPart {
  enum Tensor : uint8_t {
    kLatents,
    kQueryNorm,
    kLatentNorm,
    kIndexNorm,
    kIndexBias,
    kQueries,
    kFold,
    kUnfold,
    kOutput,
  };

  uint32_t layer = 0;
  Tensor tensor = kLatents;

  auto operator<=>(const LatentPart&) const = default;
};

// Row-major.
struct RealMatrix {
  size_t columns = 1;
  std::vector<float> values;

  size_t rows() const { return values.size() / columns; }
  std::span<float> operator[](size_t row) { return std::span(values).subspan(row * columns, columns); }
};

// Thread-safe. It keeps a layer's parts only until each has been read.
class LatentConverter {
 public:
  // Both must outlive it.
  LatentConverter(const Architecture& architecture, const Checkpoint& checkpoint)
      : architecture_(architecture), checkpoint_(checkpoint) {}

  // Gains and biases are in a value's units, and have one column.
  Result<> for_each_row_of(LatentPart part, const RowVisitor& visit) const;

 private:
  Result<RealMatrix> take(LatentPart part) const;

  const Architecture& architecture_;
  const Checkpoint& checkpoint_;
  mutable std::mutex mutex_;
  mutable std::map<LatentPart, RealMatrix> unread_;
};

}  // namespace moehub
