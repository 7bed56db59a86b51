#pragma once

// Which tensors a model has. docs/model.md says what their numbers mean.

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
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

// NAME.weight, int8 [outputs, inputs], and NAME.scale, int16 [outputs].
struct MatrixSpec {
  std::string name;
  std::string group;
  uint32_t outputs = 0;
  uint32_t inputs = 0;

  TensorSpec weight() const { return {name + ".weight", TensorType::kInt8, {outputs, inputs}, group}; }
  TensorSpec scale() const { return {name + ".scale", TensorType::kInt16, {outputs}, group}; }
};

struct ExpertSpec {
  MatrixSpec gate_up;
  MatrixSpec down;
};

struct LayerSpec {
  TensorSpec attention_norm;
  MatrixSpec qkv;
  std::optional<TensorSpec> head_norms;  // the queries' gains, and then the keys'
  MatrixSpec attention_output;
  TensorSpec expert_norm;
  MatrixSpec router;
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

// Row-major, as stored.
struct Matrix {
  std::vector<int8_t> weights;
  std::vector<int16_t> scales;
};

// These refuse scales and gains outside the range that the arithmetic allows.
Result<> read_matrix(const TensorSource& source, const MatrixSpec& spec, Matrix& out);
Result<> read_gains(const TensorSource& source, const TensorSpec& spec, std::vector<int16_t>& out);

}  // namespace moehub
