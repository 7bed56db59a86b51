#pragma once

// Which tensors a model has. docs/reference/model.md and docs/reference/arithmetic-4.md say what their
// numbers mean.

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "kernels/layouts.h"
#include "model/config.h"
#include "model/tensor_source.h"

namespace moehub {

constexpr uint32_t kLongestContext = 1U << 17;
constexpr uint32_t kExpertsPerGroup = 16;

// Refuses shapes for which the arithmetic could overflow, naming the field. Everything else in this folder
// expects a config that passed.
Result<> check_supported(const ModelConfig& config);

// Every tensor, with those of a group adjacent. Groups are named "head", "layer-007" (the dense part) and
// "layer-007-experts-032" (kExpertsPerGroup experts from that one).
std::vector<TensorSpec> model_tensors(const ModelConfig& config);
size_t tensor_bytes(const TensorSpec& tensor);

struct MatrixSpec {
  std::string name;
  std::string group;
  uint32_t outputs = 0;
  uint32_t inputs = 0;
  MatrixForm form = MatrixForm::kByBlocks;

  TensorSpec weight() const;
  TensorSpec scale() const;
  // Only version 4 has biases, and only its 4-bit matrices have factors.
  TensorSpec bias() const { return {name + ".bias", TensorType::kInt32, {outputs}, group}; }
  TensorSpec factor() const {
    return {name + ".factor", TensorType::kInt8, {outputs, inputs / kFactorBlock}, group};
  }
};

// What version 4 stores instead of the embedding's matrix.
TensorSpec compact_values_of(const MatrixSpec& embedding);
TensorSpec compact_exponents_of(const MatrixSpec& embedding);

struct ExpertSpec {
  MatrixSpec gate_up;
  MatrixSpec down;
};

// What latent attention has between a layer's `qkv`, which is then called `latents`, and its output.
struct LatentSpec {
  TensorSpec query_norm;
  TensorSpec latent_norm;
  std::optional<TensorSpec> index_norm;
  std::optional<TensorSpec> index_bias;
  MatrixSpec queries;
  MatrixSpec fold;  // each head's in turn, as `unfold` is
  MatrixSpec unfold;
};

struct LayerSpec {
  TensorSpec attention_norm;
  MatrixSpec qkv;
  std::optional<TensorSpec> head_norms;  // the queries' gains, and then the keys'
  std::optional<TensorSpec> sinks;
  std::optional<LatentSpec> latent;
  MatrixSpec attention_output;
  TensorSpec expert_norm;
  MatrixSpec router;  // of no outputs in a dense layer
  std::optional<TensorSpec> preferences;
  std::optional<ExpertSpec> shared;
};

struct HeadSpec {
  MatrixSpec embedding;
  TensorSpec norm;
  MatrixSpec output;
};

ExpertSpec expert_spec(const ModelConfig& config, uint32_t layer, uint32_t expert);
LayerSpec layer_spec(const ModelConfig& config, uint32_t layer);
HeadSpec head_spec(const ModelConfig& config);

// As MatrixView describes it.
struct Matrix {
  std::vector<int8_t> weights;
  std::vector<int32_t> scales;
  std::vector<int32_t> biases;
  std::vector<int8_t> factors;
  std::span<const int8_t> codes;  // the source's
  uint8_t parity = 0;

  MatrixView view() const { return {weights, scales, biases, factors, codes, parity}; }
  size_t bytes() const { return weights.size() + 4 * (scales.size() + biases.size()) + factors.size(); }
};

// Gains, sinks or preferences.
struct Vector {
  std::vector<int32_t> values;
  uint8_t parity = 0;
};

// XORs the source's parity of the tensor into `parity`.
template <typename T>
Result<> read_values(const TensorSource& source, const TensorSpec& spec, std::vector<T>& out,
                     uint8_t& parity) {
  out.resize(tensor_bytes(spec) / sizeof(T));
  return source.read_with_parity(spec, {reinterpret_cast<uint8_t*>(out.data()), out.size() * sizeof(T)})
      .map([&](uint8_t own) { parity ^= own; });
}

// These refuse numbers outside the range that the arithmetic allows.
Result<> read_matrix(const TensorSource& source, const MatrixSpec& spec, Matrix& out);
Result<> read_vector(const TensorSource& source, const TensorSpec& spec, Vector& out);

}  // namespace moehub
