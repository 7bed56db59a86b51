#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "model/config.h"

namespace moehub {

// Smallest first: tiny, fernhollow, medium, scale, latent, slice, full.
std::vector<std::string> preset_names();

// The error lists the known names.
Result<ModelConfig> find_preset(std::string_view name, uint64_t seed = 0, uint32_t expert_bits = 8);

// A synthetic model's shape with latent attention, and a router by sigmoids. Its head size is at most 128.
ModelConfig with_latent_attention(ModelConfig preset, LatentSizes sizes, Index index);

// A synthetic model's shape in version 4 of the arithmetic. The error says why that does not allow it.
Result<ModelConfig> with_four_bit_experts(ModelConfig preset);

}  // namespace moehub
