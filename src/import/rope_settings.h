#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "import/checkpoint_settings.h"

namespace moehub {

// A checkpoint's RoPE, as transformers defines it.
struct RopeSettings {
  // Slows the pairs that turn few times within the context that the model was trained on.
  struct Yarn {
    double factor = 1;
    double trained_context = 1;
    double fast_turns = 32;
    double slow_turns = 1;
    bool truncates = true;

    bool operator==(const Yarn&) const = default;
  };

  uint32_t base = 10'000;
  double turned_share = 1;  // of a head's dimensions
  double strength = 1;      // multiplies those, in queries and in keys
  std::optional<Yarn> yarn;
  // Only with latent attention can the last two be set.
  bool is_latent = false;
  double score_strength = 1;      // multiplies whole scores
  std::vector<double> slowdowns;  // one for each pair, or none

  uint32_t turned_pairs(uint32_t head_size) const {
    return static_cast<uint32_t>(head_size * turned_share) / 2;
  }
  // As ModelConfig::rope_turns.
  std::vector<uint32_t> turns(uint32_t head_size) const;
  bool operator==(const RopeSettings&) const = default;
};

// `defaults` has the family's base and share.
RopeSettings read_rope(CheckpointSettings& settings, const RopeSettings& defaults);

}  // namespace moehub
