#include "import/converted_weights.h"

#include <algorithm>
#include <cmath>
#include <cstring>
#include <optional>

#include <fmt/core.h>

#include "base/check.h"
#include "base/files.h"
#include "kernels/plain.h"
#include "model/config_json.h"

namespace moehub {
namespace {

// Gives the row's scale, or nothing if its weights are too large for any.
std::optional<int16_t> quantize_row(std::span<const float> row, uint8_t* out) {
  constexpr int kMostShift = kWideRanges.scale_limit >> 8;
  float largest = 0;
  for (const float weight : row) {
    if (!(std::abs(weight) <= 127 * 255)) return std::nullopt;
    largest = std::max(largest, std::abs(weight));
  }
  const double least_step = largest / 127.0;
  int shift = kMostShift;
  while (std::ldexp(least_step, shift) > 255) --shift;
  const int mantissa = std::max(static_cast<int>(std::ceil(std::ldexp(least_step, shift))), 1);
  const float per_step = std::ldexp(1.0F, shift) / static_cast<float>(mantissa);
  for (const float weight : row) *out++ = static_cast<int>(std::rint(weight * per_step));
  return 256 * shift + mantissa;
}

}  // namespace

Result<std::unique_ptr<ConvertedWeights>> ConvertedWeights::open(const std::filesystem::path& dir,
                                                                 const TextFiles& files,
                                                                 const std::string& name) {
  const std::filesystem::path path = dir / "config.json";
  const Result<std::string> text = read_file(path);
  if (!text) return tl::unexpected(text.error());
  Result<Architecture> architecture = architecture_from_json(*text);
  if (!architecture) return fail(path.string() + " " + architecture.error().message);
  if (const auto generation = files.find("generation_config.json"); generation != files.end()) {
    const Result<> ended = set_end_tokens(generation->second, architecture->config);
    if (!ended) return fail((dir / generation->first).string() + " " + ended.error().message);
  }
  if (!name.empty()) architecture->config.name = name;
  if (const auto named = config_from_json(config_to_json(architecture->config)); !named)
    return fail("the model " + named.error().message);
  Result<Checkpoint> checkpoint = Checkpoint::open(dir);
  if (!checkpoint) return tl::unexpected(checkpoint.error());
  return recipes_for(*architecture, *checkpoint).map([&](Recipes recipes) {
    return std::make_unique<ConvertedWeights>(architecture->config, std::move(*checkpoint),
                                              std::move(recipes));
  });
}

Result<> ConvertedWeights::read(const TensorSpec& tensor, std::span<uint8_t> out) const {
  const auto give = [&](const std::vector<int16_t>& values) {
    MOEHUB_CHECK(values.size() * sizeof(int16_t) == out.size());
    std::memcpy(out.data(), values.data(), out.size());
  };
  if (tensor.name.ends_with(".gain")) return convert_gains(recipes_.at(tensor.name)).map(give);
  const std::string matrix = tensor.name.substr(0, tensor.name.rfind('.'));
  if (tensor.type == TensorType::kInt8) {
    return convert_matrix(recipes_.at(matrix), tensor.shape[1], out).map([&](std::vector<int16_t> scales) {
      const std::lock_guard lock(mutex_);
      unread_scales_[matrix] = std::move(scales);
    });
  }
  const std::lock_guard lock(mutex_);
  give(unread_scales_[matrix]);
  unread_scales_.erase(matrix);
  return {};
}

// Large gains make outliers in whichever side holds them, and halving them in octaves loses least.
Result<ConvertedWeights::SplitGains> ConvertedWeights::split_gains(const Recipe& recipe,
                                                                   size_t inputs) const {
  constexpr int16_t kOne = 1 << kWideRanges.gain_bits;
  constexpr float kMostKept = 8;
  SplitGains split{std::vector<int16_t>(inputs, kOne), std::vector<float>(inputs, 1)};
  if (recipe.gains.empty()) return split;
  if (const Result<> read = checkpoint_.read(recipe.gains, 0, split.in_matrix); !read)
    return tl::unexpected(read.error());
  std::vector<float> magnitudes(inputs);
  std::ranges::transform(split.in_matrix, magnitudes.begin(), [](float gain) { return std::abs(gain); });
  std::ranges::sort(magnitudes);
  const float median = magnitudes[inputs / 2];
  if (!recipe.norm_keeps_root || median == 0) return split;
  for (size_t i = 0; i < inputs; ++i) {
    const float root = std::clamp(std::sqrt(std::abs(split.in_matrix[i]) / median), 1 / kMostKept, kMostKept);
    const float kept = std::rint(root * kOne);
    split.in_norm[i] = static_cast<int16_t>(kept);
    split.in_matrix[i] *= kOne / kept;
  }
  return split;
}

Result<std::vector<int16_t>> ConvertedWeights::convert_gains(const Recipe& recipe) const {
  if (recipe.ingredients.empty())
    return split_gains(recipe, config_.hidden).map([](const SplitGains& split) { return split.in_norm; });
  std::vector<int16_t> gains;
  for (const Ingredient& ingredient : recipe.ingredients) {
    const Result<> converted =
        balancer_.for_each_balanced_row(ingredient, [&](std::span<float> head) -> Result<> {
          for (size_t i = 0; i < head.size(); ++i) {
            const float gain =
                std::rint(std::ldexp(head[paired_index(i, head.size())], kWideRanges.gain_bits));
            if (std::abs(gain) > kWideRanges.gain_limit)
              return fail(ingredient.tensor + " has a gain of 128 or more");
            gains.push_back(static_cast<int16_t>(gain));
          }
          return {};
        });
    if (!converted) return tl::unexpected(converted.error());
  }
  return gains;
}

Result<std::vector<int16_t>> ConvertedWeights::convert_matrix(const Recipe& recipe, size_t inputs,
                                                              std::span<uint8_t> out) const {
  const Result<SplitGains> split = split_gains(recipe, inputs);
  if (!split) return tl::unexpected(split.error());
  const std::vector<float>& gains = split->in_matrix;
  std::vector<int16_t> scales;
  for (const Ingredient& ingredient : recipe.ingredients) {
    // The input is mixed too, and the two together multiply by the block's length.
    const auto multiplier = static_cast<float>(ingredient.multiplier / recipe.mixed_length);
    const Result<> converted =
        balancer_.for_each_balanced_row(ingredient, [&](std::span<float> row) -> Result<> {
          for (size_t i = 0; i < inputs; ++i) row[i] = row[i] * gains[i] * multiplier;
          for (size_t start = 0; start < inputs; start += recipe.mixed_length)
            plain::mix(row.subspan(start, recipe.mixed_length));
          const std::optional<int16_t> scale = quantize_row(row, &out[scales.size() * inputs]);
          if (!scale) return fail(fmt::format("{} has weights that are too large", ingredient.tensor));
          scales.push_back(*scale);
          return {};
        });
    if (!converted) return tl::unexpected(converted.error());
  }
  return scales;
}

}  // namespace moehub
