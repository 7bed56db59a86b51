#include "model/synthetic.h"

#include <xxhash.h>

#include <cstring>
#include <string_view>

#include "base/check.h"
#include "kernels/fixed_point.h"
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

}  // namespace

Result<> SyntheticWeights::read(const TensorSpec& tensor, std::span<uint8_t> out) const {
  MOEHUB_CHECK(out.size() == tensor_bytes(tensor));
  const uint64_t key = XXH3_64bits_withSeed(tensor.name.data(), tensor.name.size(), config_.seed);
  if (tensor.type == TensorType::kInt8) {
    fill_weights(key, out);
    return {};
  }
  const bool is_gain = tensor.name.ends_with(".gain");
  for (size_t row = 0; row < out.size() / 2; ++row) {
    const uint64_t random = random_at(key, row);
    const int16_t gain = (3584 + random % 1025) >> (kNarrowRanges.gain_bits - config_.ranges().gain_bits);
    const int16_t value = is_gain ? gain : row_scale(config_, tensor.name, row, random);
    std::memcpy(&out[2 * row], &value, 2);
  }
  return {};
}

}  // namespace moehub
