#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "kernels/fixed_point.h"
#include "text/token_limits.h"

namespace moehub {

// The wide arithmetic, but with dithered weights in an attention over more positions than this.
constexpr uint32_t kDitheredVersion = 3;
constexpr uint32_t kLongestRoundedAttention = 4096;

// Twice the numbers that MXFP4's nibbles stand for.
constexpr std::array<int8_t, 16> kMxfp4Codes{0, 1, 2, 3, 4, 6, 8, 12, 0, -1, -2, -3, -4, -6, -8, -12};
// For experts whose inputs are not mixed. journal/arithmetic-4.md has what fewer or more would give.
constexpr uint32_t outliers_for(uint32_t hidden) { return (hidden + 127) / 128; }

// An epsilon of 1e-6, in the units of ModelConfig::norm_epsilon.
constexpr uint32_t kFixedEpsilonUnits = 268;

// Of docs/reference/latent-attention.md. All are 0 in a model with ordinary attention.
struct LatentSizes {
  uint32_t query = 0;      // of the latent from which a row's queries are made
  uint32_t cached = 0;     // of the latent that stands for all keys and values of a position
  uint32_t plain_key = 0;  // the part of a head's key that RoPE does not turn
  uint32_t value = 0;
};

// Latent attention may read only the positions that an index selects.
struct Index {
  uint32_t heads = 0;
  uint32_t count = 0;            // of the selected positions, or 0 without an index
  std::vector<uint32_t> layers;  // ascending. Any other layer takes the latest selection
};

// The numbers in a model folder's config.json.
struct ModelConfig {
  std::string name;
  uint32_t layers = 0;
  uint32_t experts = 0;
  uint32_t experts_per_token = 0;
  uint32_t hidden = 0;
  uint32_t expert_width = 0;
  uint32_t query_heads = 0;
  uint32_t kv_heads = 0;
  uint32_t head_size = 0;
  uint32_t vocabulary = 0;
  uint32_t context_limit = 32768;
  uint32_t window = 128;
  uint32_t full_attention_period = 8;
  Token eos_token = 2;
  uint64_t seed = 0;  // of the synthetic weights

  // The narrow arithmetic may not change the fields below.
  Arithmetic arithmetic = Arithmetic::kNarrow;
  bool shared_expert = true;
  bool head_norms = false;  // of each query and key, before RoPE
  uint32_t rope_base = 65536;
  uint32_t norm_epsilon = 256;  // in the units of a value's square
  std::vector<Token> other_end_tokens;
  bool dithers_long_attention = false;

  // Only version 4 may change the fields below. It ignores rope_base.
  uint32_t shared_width = 0;  // 0 if there is no shared expert
  uint32_t dense_layers = 0;  // the first ones, which have one expert of dense_width and no router
  uint32_t dense_width = 0;
  std::vector<uint32_t> rope_turns;
  uint32_t key_bits = 8;
  bool sigmoid_router = false;
  Gating gating;
  // These three are the routed experts'.
  uint32_t expert_bits = 8;
  std::vector<int8_t> expert_codes;
  uint32_t expert_outliers = 0;
  ExpertGroups expert_groups;
  LatentSizes latent;  // with these, head_size is that of the part which RoPE turns
  Index index;
  // What an import's weights make of norm_epsilon in the latents' norms. It changes no arithmetic. 0 if the
  // import did not say, or norm_epsilon is kFixedEpsilonUnits.
  uint32_t latent_norm_epsilon = 0;

  std::optional<Parity> sealed_parity;
  bool counts_as_large = false;  // for the simulator, whose experts must be cheap; not in config.json

  // From now on, check() reports a change to a number that the arithmetic uses, here or in any copy.
  void seal();
  void check() const;

  bool is_whole_row() const { return arithmetic == Arithmetic::kWholeRow; }
  bool is_latent() const { return latent.cached > 0; }
  bool has_index(uint32_t layer) const { return std::ranges::binary_search(index.layers, layer); }
  // Only hidden states pass between spans, and a selection does not.
  bool may_begin_span(uint32_t layer) const { return index.count == 0 || has_index(layer); }
  bool is_dense(uint32_t layer) const { return layer < dense_layers; }
  // Of the expert that every row of the layer goes through, or 0.
  uint32_t shared_width_in(uint32_t layer) const {
    if (!is_whole_row()) return shared_expert ? expert_width : 0;
    return is_dense(layer) ? dense_width : shared_width;
  }
  // From the element `first` of a head, as far as one Rotation reaches.
  Rope rope(uint32_t first = 0) const {
    if (!is_whole_row()) return {arithmetic, head_size, rope_base};
    return Rope(std::span(rope_turns).subspan(first / 2, std::min(head_size - first, kHeadSizeLimit) / 2));
  }
  // As config.json and manifest.json give it.
  uint32_t arithmetic_version() const {
    return dithers_long_attention ? kDitheredVersion : static_cast<uint32_t>(arithmetic);
  }
  bool dithers_attention_over(uint32_t positions) const {
    return dithers_long_attention && positions > kLongestRoundedAttention;
  }
  // Version 2 of the arithmetic drops the weak tokens of a longer attention.
  uint32_t sound_context_limit() const {
    const bool rounds = arithmetic == Arithmetic::kWide && !dithers_long_attention;
    return rounds ? std::min(context_limit, kLongestRoundedAttention) : context_limit;
  }
  const Ranges& ranges() const { return ranges_of(arithmetic); }
  // In one routed expert: a multiply-add each for a row.
  uint64_t expert_weights() const { return uint64_t{3} * hidden * expert_width; }
  bool attends_to_all(uint32_t layer) const { return (layer + 1) % full_attention_period == 0; }
  operator TokenLimits() const { return {vocabulary, context_limit, eos_token, other_end_tokens}; }
};

// Reading them sets the pace.
inline bool has_large_experts(const ModelConfig& model) {
  return model.counts_as_large || model.expert_weights() > 1024 * 1024;
}

}  // namespace moehub
