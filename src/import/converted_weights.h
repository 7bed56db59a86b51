#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "base/wire.h"
#include "import/balancer.h"
#include "import/checkpoint.h"
#include "import/recipes.h"
#include "import/row_encoding.h"
#include "model/tensor_source.h"
#include "text/tokenizer.h"

namespace moehub {

// A checkpoint's weights in integers, converted a few rows at a time as they are read. It uses only
// floating-point operations that IEEE 754 rounds exactly, so every machine gives the same bytes.
class ConvertedWeights final : public TensorSource {
 public:
  // Reads config.json and the shards' headers. An empty `name` means the checkpoint's model_type.
  static Result<std::unique_ptr<ConvertedWeights>> open(const std::filesystem::path& dir,
                                                        const TextFiles& files, const std::string& name,
                                                        const Encoding& encoding);

  ConvertedWeights(Architecture architecture, Checkpoint checkpoint, Recipes recipes)
      : architecture_(std::move(architecture)),
        checkpoint_(std::move(checkpoint)),
        recipes_(std::move(recipes)) {}

  const ModelConfig& config() const override { return config_; }
  // A matrix's other tensors can be read once, after its weights.
  Result<> read(const TensorSpec& tensor, std::span<uint8_t> out) const override;
  // The root mean square error of the weights that have been rounded to 4 bits, relative to their own.
  std::optional<double> four_bit_error() const;

 private:
  using Numbers = std::vector<int32_t>;
  // The product of the two is the checkpoint's gains.
  struct SplitGains {
    Numbers in_norm;
    std::vector<float> in_matrix;
  };

  Result<SplitGains> split_gains(const NormShare& norm, size_t inputs) const;
  Result<Numbers> convert_vector(const Recipe& recipe, size_t count) const;
  Result<> convert_compact_rows(const Recipe& recipe, std::span<uint8_t> out) const;
  Result<> convert_matrix(const Recipe& recipe, std::span<uint8_t> out) const;
  // Stops at the first row for which `convert` is false, as one with weights that are too large.
  Result<> convert_rows(const Recipe& recipe, const std::function<bool(const WeightRow&)>& convert) const;

  Architecture architecture_;
  const ModelConfig& config_ = architecture_.config;
  Checkpoint checkpoint_;
  Recipes recipes_;
  Balancer balancer_{checkpoint_, recipes_};
  LatentConverter latent_converter_{architecture_, checkpoint_};
  mutable std::mutex mutex_;
  mutable std::map<std::string, Numbers> unread_;
  mutable RoundingLoss loss_;
};

}  // namespace moehub
