#pragma once

#include <utility>

#include "model/tensor_source.h"

namespace moehub {

// Weights as a pure function of (config.seed, tensor name, index). Holds nothing but the config.
class SyntheticWeights final : public TensorSource {
 public:
  explicit SyntheticWeights(ModelConfig config) : config_(std::move(config)) {}

  const ModelConfig& config() const override { return config_; }
  Result<> read(const TensorSpec& tensor, std::span<uint8_t> out) const override;
  Result<uint8_t> read_with_parity(const TensorSpec& tensor, std::span<uint8_t> out) const override;
  QuickRead quick_read(const TensorSpec& tensor) const override;

 private:
  ModelConfig config_;
};

}  // namespace moehub
