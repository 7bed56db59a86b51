#include "import/converted_weights.h"

#include <algorithm>
#include <cmath>
#include <cstring>
#include <numeric>

#include <fmt/core.h>

#include "base/check.h"
#include "kernels/whole_row.h"
#include "model/config_json.h"

namespace moehub {
namespace {

using Keeps = NormShare::Keeps;
using Kind = Recipe::Kind;

// Each as the low bytes that the tensor's type has.
void write_numbers(const std::vector<int32_t>& numbers, const TensorSpec& tensor, std::span<uint8_t> out) {
  const size_t size = tensor_bytes({.type = tensor.type});
  MOEHUB_CHECK(numbers.size() * size == out.size());
  for (size_t i = 0; i < numbers.size(); ++i) std::memcpy(&out[i * size], &numbers[i], size);
}

// Rounds it onto the end of `out`, unless it is past the limit.
bool add_rounded(double number, int32_t limit, std::vector<int32_t>& out) {
  const bool fits = std::abs(std::rint(number)) <= limit;
  if (fits) out.push_back(static_cast<int32_t>(std::rint(number)));
  return fits;
}

tl::unexpected<Error> too_large(const std::string& tensor) {
  return fail(fmt::format("{} has weights that are too large", tensor));
}

}  // namespace

Result<std::unique_ptr<ConvertedWeights>> ConvertedWeights::open(const std::filesystem::path& dir,
                                                                 const TextFiles& files,
                                                                 const std::string& name,
                                                                 const Encoding& encoding) {
  Result<Architecture> architecture = read_architecture(dir, encoding);
  if (!architecture) return tl::unexpected(architecture.error());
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
    return std::make_unique<ConvertedWeights>(*architecture, std::move(*checkpoint), std::move(recipes));
  });
}

Result<> ConvertedWeights::read(const TensorSpec& tensor, std::span<uint8_t> out) const {
  const auto write = [&](const Numbers& numbers) { write_numbers(numbers, tensor, out); };
  const auto found = recipes_.find(tensor.name);
  if (found == recipes_.end()) {
    const std::lock_guard lock(mutex_);
    write(unread_[tensor.name]);
    unread_.erase(tensor.name);
    return {};
  }
  const Recipe& recipe = found->second;
  if (recipe.kind == Kind::kMatrix) return convert_matrix(recipe, out);
  if (recipe.kind == Kind::kCompactRows) return convert_compact_rows(recipe, out);
  if (recipe.kind != Kind::kNormGains) return convert_vector(recipe, tensor.shape.back()).map(write);
  return split_gains(recipe.norm, config_.hidden).map([&](const SplitGains& split) { write(split.in_norm); });
}

std::optional<double> ConvertedWeights::four_bit_error() const {
  const std::lock_guard lock(mutex_);
  return loss_.weights > 0 ? std::optional(std::sqrt(loss_.error / loss_.weights)) : std::nullopt;
}

// Large gains make outliers in whichever side holds them, and halving them in octaves loses least.
Result<ConvertedWeights::SplitGains> ConvertedWeights::split_gains(const NormShare& norm,
                                                                   size_t inputs) const {
  constexpr float kMostKept = 8;
  const int32_t one = 1 << config_.ranges().gain_bits;
  SplitGains split{{}, std::vector<float>(inputs, 1)};
  if (norm.gains.empty()) return split;
  if (const Result<> read = checkpoint_.read(norm.gains, 0, split.in_matrix); !read)
    return tl::unexpected(read.error());
  std::vector<float> magnitudes(inputs);
  std::ranges::transform(split.in_matrix, magnitudes.begin(), [](float gain) { return std::abs(gain); });
  std::ranges::sort(magnitudes);
  const float median = magnitudes[inputs / 2];
  for (float& gain : split.in_matrix) {
    float kept = norm.keeps == Keeps::kAll ? gain : 1;
    if (norm.keeps == Keeps::kRoot && median != 0)
      kept = std::clamp(std::sqrt(std::abs(gain) / median), 1 / kMostKept, kMostKept);
    if (!add_rounded(double{kept} * one, config_.ranges().gain_limit, split.in_norm))
      return too_large(norm.gains);
    gain = norm.keeps == Keeps::kAll
               ? 1
               : gain * (static_cast<float>(one) / static_cast<float>(split.in_norm.back()));
  }
  return split;
}

Result<> ConvertedWeights::convert_rows(const Recipe& recipe,
                                        const std::function<bool(const WeightRow&)>& convert) const {
  const auto blaming = [&](const Ingredient& ingredient) {
    return [&](const WeightRow& row) { return convert(row) ? Result<>() : too_large(ingredient.tensor); };
  };
  if (recipe.latent_part)
    return latent_converter_.for_each_row_of(*recipe.latent_part, blaming(recipe.ingredients[0]));
  for (const Ingredient& ingredient : recipe.ingredients) {
    if (Result<> converted = balancer_.for_each_balanced_row(ingredient, blaming(ingredient)); !converted)
      return converted;
  }
  return {};
}

Result<ConvertedWeights::Numbers> ConvertedWeights::convert_vector(const Recipe& recipe, size_t count) const {
  const int32_t limit = config_.ranges().gain_limit;
  if (recipe.ingredients.empty()) return Numbers(count, -limit);
  double mean = 0;
  Numbers numbers;
  const auto add_to_mean = [&](const WeightRow& row) {
    mean += row.weights[0] * row.multiplier / static_cast<double>(count);
    return true;
  };
  const auto add = [&](const WeightRow& row) {
    return add_rounded(row.weights[0] * row.multiplier - mean, limit, numbers);
  };
  const Result<> centred =
      recipe.kind == Kind::kCentredVector ? convert_rows(recipe, add_to_mean) : Result<>();
  return centred.and_then([&] { return convert_rows(recipe, add); }).map([&] { return std::move(numbers); });
}

Result<> ConvertedWeights::convert_compact_rows(const Recipe& recipe, std::span<uint8_t> out) const {
  const size_t value_bytes = sizeof(int16_t) * config_.hidden;
  const Ranges& ranges = config_.ranges();
  Bytes compact(value_bytes + block_count(config_.hidden));
  Numbers values;
  Numbers exponents;
  const auto convert = [&](const WeightRow& row) {
    values.clear();
    const double unit = std::ldexp(row.multiplier, ranges.value_bits);
    if (!std::ranges::all_of(row.weights, [&](float weight) {
          return add_rounded(weight * unit, ranges.value_limit, values);
        }))
      return false;
    whole_row::compact(values, compact.data());
    std::memcpy(&out[row.number * value_bytes], compact.data(), value_bytes);
    exponents.insert(exponents.end(), &compact[value_bytes], compact.data() + compact.size());
    return true;
  };
  return convert_rows(recipe, convert).map([&] {
    const std::lock_guard lock(mutex_);
    unread_[compact_exponents_of(recipe.matrix).name] = std::move(exponents);
  });
}

Result<> ConvertedWeights::convert_matrix(const Recipe& recipe, std::span<uint8_t> out) const {
  const MatrixSpec& spec = recipe.matrix;
  const Ranges& ranges = config_.ranges();
  const Result<SplitGains> split = split_gains(recipe.norm, spec.inputs);
  if (!split) return tl::unexpected(split.error());
  const bool is_mxfp4 = std::ranges::equal(config_.expert_codes, kMxfp4Codes);
  Numbers scales;
  Numbers biases;
  std::vector<int8_t> factors(spec.form == MatrixForm::kFourBits ? tensor_bytes(spec.factor()) : 0);
  RoundingLoss loss;

  const auto encode = [&](std::span<float> weights, double multiplier, size_t output) {
    uint8_t* const to = &out[output * (out.size() / spec.outputs)];
    if (spec.form == MatrixForm::kByBlocks)
      return encode_by_blocks(weights, multiplier, std::max<size_t>(recipe.mixed_heads, kBlockSize), to);
    if (spec.form == MatrixForm::kEightBits)
      return encode_eight_bits(weights, multiplier, recipe.mixed_heads, to);
    int8_t* const its_factors = &factors[output * (factors.size() / spec.outputs)];
    return is_mxfp4 ? encode_mxfp4(weights, multiplier, to, its_factors)
                    : encode_rounded_four_bits(weights, multiplier, to, its_factors, loss);
  };
  const auto convert = [&](const WeightRow& row) {
    for (size_t i = 0; i < spec.inputs; ++i) row.weights[i] *= split->in_matrix[i];
    const std::optional<int32_t> scale = encode(row.weights, row.multiplier, scales.size());
    if (scale) scales.push_back(*scale);
    return scale && add_rounded(std::ldexp(row.bias, ranges.value_bits), ranges.value_limit, biases);
  };
  return convert_rows(recipe, convert).map([&] {
    const std::lock_guard lock(mutex_);
    unread_[spec.scale().name] = std::move(scales);
    if (spec.form != MatrixForm::kByBlocks) unread_[spec.bias().name] = std::move(biases);
    if (spec.form == MatrixForm::kFourBits)
      unread_[spec.factor().name].assign(factors.begin(), factors.end());
    loss_.error += loss.error;
    loss_.weights += loss.weights;
  });
}

}  // namespace moehub
