#include "model/synthetic.h"

#include <xxhash.h>

#include <cstdlib>
#include <cstring>
#include <string_view>

#include "base/check.h"
#include "kernels/fixed_point.h"
#include "kernels/whole_row.h"
#include "model/tensors.h"

namespace moehub {
namespace {

// The standard deviation of the int8 weights, times 4.
constexpr uint64_t kWeightSpread = 209;

// Each weight is the sum of two 7-bit draws, less 127. Eight are made at once in one 64-bit word.
void fill_weights(uint64_t key, std::span<uint8_t> out) {
  constexpr uint64_t kEachByte = 0x0101010101010101;
  MOEHUB_CHECK(out.size() % 8 == 0);
  for (size_t word = 0; word < out.size() / 8; ++word) {
    const uint64_t first = random_at(key, 2 * word) & 0x7f * kEachByte;
    const uint64_t second = random_at(key, 2 * word + 1) & 0x7f * kEachByte;
    const uint64_t weights = (first + second + kEachByte) ^ 0x80 * kEachByte;
    std::memcpy(&out[8 * word], &weights, 8);
  }
}

// exp(0.2 * N(0, 1)) in thousandths. The sum of eight random bytes stands in for the normal draw.
uint64_t router_strength(uint64_t random) {
  uint32_t sum = 0;
  for (int byte = 0; byte < 8; ++byte) sum += random >> 8 * byte & 0xff;
  return 1000 * exp2_negative((2 << 16) + 90 * (1020 - sum)) >> 28;
}

// A row's standard deviation times the root of its fan-in, in thousandths.
uint64_t row_strength(const ModelConfig& config, std::string_view name, uint32_t row, uint64_t random) {
  if (name.ends_with("router.scale")) return router_strength(random);
  // Rows vary by an eighth either way, so that a kernel that mixes up scales is caught.
  const uint64_t varied = 875 + random % 251;
  if (name.ends_with("qkv.scale") && row < config.query_heads * config.head_size) return 2 * varied;
  if (name.ends_with("attention_output.scale")) return 3 * varied / 10;
  if (name.ends_with("down.scale")) return varied / 2;
  return name == "head.scale" ? 3 * varied : varied;
}

uint32_t inputs_of(const ModelConfig& config, std::string_view name) {
  if (name.ends_with("attention_output.scale")) return config.query_heads * config.head_size;
  if (name.ends_with("shared.down.scale"))
    return config.shared_width_in(std::atoi(&name[name.find('.') + 1]));
  return name.ends_with("down.scale") ? config.expert_width : config.hidden;
}

int16_t narrow_scale(const ModelConfig& config, std::string_view name, uint32_t row, uint64_t random) {
  const uint64_t strength = row_strength(config, name, row, random);
  if (name == "embedding.scale")
    return (4 * strength << (kNarrowRanges.value_bits + kEmbeddingShift)) / (1000 * kWeightSpread);
  const uint32_t inputs = inputs_of(config, name);
  const uint64_t root = integer_sqrt(uint64_t{inputs} << 16);
  return std::min<uint64_t>((4 * strength << (scale_bits(inputs) + 8)) / (1000 * kWeightSpread * root),
                            kNarrowRanges.scale_limit);
}

// A wide model has the same real weights, less a factor of 8 for the mixing. Only tests use one.
int16_t row_scale(const ModelConfig& config, std::string_view name, uint32_t row, uint64_t random) {
  const int16_t narrow = narrow_scale(config, name, row, random);
  if (config.arithmetic == Arithmetic::kNarrow) return narrow;
  const int bits = name == "embedding.scale" ? kNarrowRanges.value_bits + kEmbeddingShift
                                             : scale_bits(inputs_of(config, name));
  const int cut = excess_bits(narrow, 8);
  return 256 * (bits + 3 - cut) + (narrow >> cut);
}

int32_t whole_row_scale(const ModelConfig& config, std::string_view name, uint32_t row, uint64_t random) {
  // Of 4-bit weights, with MXFP4's codes.
  constexpr uint64_t kFourBitSpread = 108;
  const bool is_routed = name.find(".experts.") != std::string_view::npos;
  const uint64_t spread = is_routed && config.expert_bits == 4 ? kFourBitSpread : kWeightSpread;
  const uint32_t inputs = inputs_of(config, name);
  // The square of what an output must be divided by.
  uint64_t growth = inputs;
  if (!is_routed || config.expert_outliers == 0) growth <<= whole_row::MixStages(inputs).count();
  const bool is_query = name.ends_with("qkv.scale") && row < config.query_heads * config.head_size;
  if (is_query || name.ends_with("attention_output.scale")) growth *= config.head_size;
  // A score counts octaves, of which a nat is about 3/2.
  const uint64_t strength = row_strength(config, name, row, random) * (is_query ? 3 : 2) / 2;
  const uint64_t fine = (strength << 46) / (1000 * spread * integer_sqrt(growth << 16));
  const int cut = std::bit_width(fine >> 16);
  const bool gives_logits = name == "head.scale" || name.ends_with("router.scale");
  return ((gives_logits ? 40 : 36) - cut) << 16 | fine >> cut;
}

// Element `index` of any tensor but a matrix's weights.
int32_t element(const ModelConfig& config, std::string_view name, size_t index, uint64_t random) {
  if (name.ends_with(".gain"))
    return (3584 + random % 1025) << config.ranges().gain_bits >> kNarrowRanges.gain_bits;
  if (!config.is_whole_row()) return row_scale(config, name, index, random);
  if (name.ends_with(".factor")) return random % 4096 == 0 ? kLargestWholeFactor + 1 : 8 >> (random >> 62);
  if (name.ends_with(".scale")) return whole_row_scale(config, name, index, random);
  if (name.ends_with(".bias")) return static_cast<int32_t>(random % 257) - 128;
  if (name.ends_with(".sinks")) return random % 1024;
  if (name.ends_with(".preference")) return random % (1 << 21);
  return name == "embedding.weight" ? static_cast<int32_t>(random % 56755) - 28377 : 0;
}

template <typename Integer>
void fill(std::span<uint8_t> out, const auto& element_at) {
  for (size_t index = 0; index < out.size() / sizeof(Integer); ++index) {
    const Integer value = element_at(index);
    std::memcpy(&out[index * sizeof value], &value, sizeof value);
  }
}

}  // namespace

Result<> SyntheticWeights::read(const TensorSpec& tensor, std::span<uint8_t> out) const {
  MOEHUB_CHECK(out.size() == tensor_bytes(tensor));
  const uint64_t key = XXH3_64bits_withSeed(tensor.name.data(), tensor.name.size(), config_.seed);
  const auto element_at = [&](size_t index) {
    return element(config_, tensor.name, index, random_at(key, index));
  };
  if (tensor.type == TensorType::kInt32) {
    fill<int32_t>(out, element_at);
  } else if (tensor.type == TensorType::kInt16) {
    fill<int16_t>(out, element_at);
  } else if (tensor.name.ends_with(".weight")) {
    fill_weights(key, out);
  } else if (tensor.name.ends_with(".nibbles")) {
    fill<uint64_t>(out, [&](size_t word) { return random_at(key, word); });
  } else {
    fill<uint8_t>(out, element_at);
  }
  return {};
}

}  // namespace moehub
