#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "import/balancer.h"
#include "import/checkpoint.h"
#include "import/recipes.h"
#include "model/tensor_source.h"
#include "text/tokenizer.h"

namespace moehub {

// A checkpoint's weights in the wide arithmetic, converted a few rows at a time as they are read. It uses
// only floating-point operations that IEEE 754 rounds exactly, so every machine gives the same bytes.
class ConvertedWeights final : public TensorSource {
 public:
  // Reads config.json and the shards' headers. An empty `name` means the checkpoint's model_type.
  static Result<std::unique_ptr<ConvertedWeights>> open(const std::filesystem::path& dir,
                                                        const TextFiles& files, const std::string& name);

  ConvertedWeights(ModelConfig config, Checkpoint checkpoint, Recipes recipes)
      : config_(std::move(config)), checkpoint_(std::move(checkpoint)), recipes_(std::move(recipes)) {}

  const ModelConfig& config() const override { return config_; }
  // A matrix's scales can be read once, after its weights.
  Result<> read(const TensorSpec& tensor, std::span<uint8_t> out) const override;

 private:
  // The product of the two is the checkpoint's gains.
  struct SplitGains {
    std::vector<int16_t> in_norm;
    std::vector<float> in_matrix;
  };

  Result<SplitGains> split_gains(const Recipe& recipe, size_t inputs) const;
  Result<std::vector<int16_t>> convert_gains(const Recipe& recipe) const;
  // Gives the scales.
  Result<std::vector<int16_t>> convert_matrix(const Recipe& recipe, size_t inputs,
                                              std::span<uint8_t> out) const;

  ModelConfig config_;
  Checkpoint checkpoint_;
  Recipes recipes_;
  Balancer balancer_{checkpoint_, recipes_};
  mutable std::mutex mutex_;
  mutable std::map<std::string, std::vector<int16_t>> unread_scales_;
};

}  // namespace moehub
