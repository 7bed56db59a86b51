#include "model/synthetic.h"

#include <xxhash.h>

#include <cstdlib>
#include <cstring>
#include <functional>
#include <string_view>

#include "base/check.h"
#include "kernels/fixed_point.h"
#include "kernels/whole_row.h"
#include "model/layer_shape.h"
#include "model/tensors.h"

namespace moehub {
namespace {

// The standard deviation of the int8 weights, times 4.
constexpr uint64_t kWeightSpread = 209;

// The bytes of a tensor from `offset` on.
struct Part {
  std::span<uint8_t> bytes;
  uint64_t offset = 0;
};

// Stores `element(index)` for each index, and returns the parity of what it meant to store.
template <typename Integer>
uint8_t store_each(Part out, const auto& element) {
  uint64_t parity = 0;
  for (size_t index = 0; index < out.bytes.size() / sizeof(Integer); ++index) {
    const std::make_unsigned_t<Integer> value = element(out.offset / sizeof(Integer) + index);
    std::memcpy(&out.bytes[index * sizeof value], &value, sizeof value);
    parity ^= value;
  }
  return byte_parity(parity ^ parity >> 32);
}

// Each weight is the sum of two 7-bit draws, less 127. Eight are made at once in one 64-bit word.
uint8_t fill_weights(uint64_t key, Part out) {
  constexpr uint64_t kEachByte = 0x0101010101010101;
  MOEHUB_CHECK(out.bytes.size() % 8 == 0 && out.offset % 8 == 0);
  return store_each<uint64_t>(out, [key](size_t word) {
    const uint64_t first = random_at(key, 2 * word) & 0x7f * kEachByte;
    const uint64_t second = random_at(key, 2 * word + 1) & 0x7f * kEachByte;
    return (first + second + kEachByte) ^ 0x80 * kEachByte;
  });
}

// exp(0.2 * N(0, 1)) in thousandths. The sum of eight random bytes stands in for the normal draw.
uint64_t router_strength(uint64_t random) {
  uint32_t sum = 0;
  for (int byte = 0; byte < 8; ++byte) sum += random >> 8 * byte & 0xff;
  return 1000 * exp2_negative((2 << 16) + 90 * (1020 - sum)) >> 28;
}

bool is_query(const ModelConfig& config, std::string_view name, uint32_t row) {
  return name.ends_with("queries.scale") ||
         (name.ends_with("qkv.scale") && row < config.query_heads * config.head_size);
}

// A row's standard deviation times the root of its fan-in, in thousandths.
uint64_t row_strength(const ModelConfig& config, std::string_view name, uint32_t row, uint64_t random) {
  if (name.ends_with("router.scale")) return router_strength(random);
  // Rows vary by an eighth either way, so that a kernel that mixes up scales is caught.
  const uint64_t varied = 875 + random % 251;
  if (is_query(config, name, row)) return 2 * varied;
  if (name.ends_with("attention_output.scale")) return 3 * varied / 10;
  if (name.ends_with("down.scale")) return varied / 2;
  return name == "head.scale" ? 3 * varied : varied;
}

uint32_t inputs_of(const ModelConfig& config, std::string_view name) {
  if (name.ends_with("attention_output.scale")) return LayerShape(config, 0).attended_size();
  if (name.ends_with("queries.scale")) return config.latent.query;
  if (name.ends_with(".fold.scale")) return config.latent.plain_key;
  if (name.ends_with("unfold.scale")) return config.latent.cached;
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
int32_t row_scale(const ModelConfig& config, std::string_view name, uint32_t row, uint64_t random) {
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
  if (is_query(config, name, row)) growth *= config.latent.plain_key + config.head_size;
  if (name.ends_with(".fold.scale")) growth = growth / inputs * config.latent.cached;
  // These read values that are still mixed.
  if (name.ends_with(config.is_latent() ? "unfold.scale" : "attention_output.scale"))
    growth <<= whole_row::MixStages(config.is_latent() ? inputs : config.head_size).count();
  // A score counts octaves, of which a nat is about 3/2.
  const uint64_t strength =
      row_strength(config, name, row, random) * (is_query(config, name, row) ? 3 : 2) / 2;
  const uint64_t fine = (strength << 46) / (1000 * spread * integer_sqrt(growth << 16));
  const int cut = std::bit_width(fine >> 16);
  const bool gives_logits = name == "head.scale" || name.ends_with("router.scale");
  return ((gives_logits ? 40 : 36) - cut) << 16 | fine >> cut;
}

template <typename Integer>
uint8_t fill(uint64_t key, Part out, const auto& element) {
  return store_each<Integer>(out, [&](size_t index) { return element(random_at(key, index)); });
}

// Gains and scales, which all versions have.
template <typename Integer>
uint8_t fill_row_numbers(const ModelConfig& config, std::string_view name, uint64_t key, Part out) {
  const bool are_gains = name.ends_with(".gain");
  const auto scale = config.is_whole_row() ? whole_row_scale : row_scale;
  uint32_t row = out.offset / sizeof(Integer);
  return fill<Integer>(key, out, [&](uint64_t random) -> int32_t {
    if (are_gains) return (3584 + random % 1025) << config.ranges().gain_bits >> kNarrowRanges.gain_bits;
    return scale(config, name, row++, random);
  });
}

uint8_t fill_tensor(const ModelConfig& config, std::string_view name, Part out) {
  const uint64_t key = XXH3_64bits_withSeed(name.data(), name.size(), config.seed);
  if (name.ends_with(".gain") || name.ends_with(".scale"))
    return (config.is_whole_row() ? fill_row_numbers<int32_t> : fill_row_numbers<int16_t>)(config, name, key,
                                                                                           out);
  if (name.ends_with(".nibbles")) return fill<uint64_t>(key, out, std::identity());
  if (name.ends_with(".factor")) {
    return fill<int8_t>(key, out, [](uint64_t random) {
      return random % 4096 == 0 ? kLargestWholeFactor + 1 : 8 >> (random >> 62);
    });
  }
  if (name.ends_with(".bias"))
    return fill<int32_t>(key, out, [](uint64_t random) { return random % 257 - 128; });
  if (name.ends_with(".sinks")) return fill<int32_t>(key, out, [](uint64_t random) { return random % 1024; });
  if (name.ends_with(".preference"))
    return fill<int32_t>(key, out, [](uint64_t random) { return random % (1 << 21); });
  if (name == "embedding.exponent") return fill<uint8_t>(key, out, [](uint64_t /*random*/) { return 0; });
  if (name == "embedding.weight" && config.is_whole_row())
    return fill<int16_t>(key, out, [](uint64_t random) { return random % 56755 - 28377; });
  return fill_weights(key, out);
}

}  // namespace

Result<> SyntheticWeights::read(const TensorSpec& tensor, std::span<uint8_t> out) const {
  return read_with_parity(tensor, out).map([](uint8_t /*parity*/) {});
}

Result<uint8_t> SyntheticWeights::read_with_parity(const TensorSpec& tensor, std::span<uint8_t> out) const {
  MOEHUB_CHECK(out.size() == tensor_bytes(tensor));
  return fill_tensor(config_, tensor.name, {out});
}

QuickRead SyntheticWeights::quick_read(const TensorSpec& tensor) const {
  return [config = config_, name = tensor.name](uint64_t offset, std::span<uint8_t> out) {
    fill_tensor(config, name, {out, offset});
    return true;
  };
}

}  // namespace moehub
