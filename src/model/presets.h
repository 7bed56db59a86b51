#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "model/config.h"

namespace moehub {

// Smallest first: tiny, fernhollow, medium, scale, slice, full.
std::vector<std::string> preset_names();

// The error lists the known names.
Result<ModelConfig> find_preset(std::string_view name, uint64_t seed = 0, uint32_t expert_bits = 8);

// A synthetic model's shape in version 4 of the arithmetic. The error says why that does not allow it.
Result<ModelConfig> with_four_bit_experts(ModelConfig preset);

}  // namespace moehub
