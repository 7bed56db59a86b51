#include "model/config.h"

#include "base/flipped_bit.h"

namespace moehub {
namespace {

Parity parity_of_numbers(const ModelConfig& config) {
  const auto each = [](auto... numbers) { return (static_cast<Parity>(numbers) ^ ...); };
  return each(config.layers, config.experts, config.experts_per_token, config.hidden, config.expert_width,
              config.query_heads, config.kv_heads, config.head_size, config.vocabulary, config.window,
              config.full_attention_period, config.seed, config.seed >> 32, config.arithmetic,
              config.shared_expert, config.head_norms, config.rope_base, config.norm_epsilon,
              config.dithers_long_attention, config.shared_width, config.dense_layers, config.dense_width,
              parity_of(config.rope_turns), config.key_bits, config.sigmoid_router, config.gating.gate_limit,
              config.gating.up_limit, config.gating.up_offset, config.expert_bits,
              parity_of(config.expert_codes), config.expert_outliers, config.expert_groups.count,
              config.expert_groups.chosen, config.latent.query, config.latent.cached, config.latent.plain_key,
              config.latent.value, config.index.heads, config.index.count, parity_of(config.index.layers));
}

}  // namespace

void ModelConfig::seal() { sealed_parity = parity_of_numbers(*this); }

void ModelConfig::check() const {
  if (sealed_parity && *sealed_parity != parity_of_numbers(*this))
    report_flipped_bit("the numbers from config.json");
}

}  // namespace moehub
