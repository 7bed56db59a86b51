#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "model/config.h"

namespace moehub {

// Smallest first: tiny, fernhollow, medium, full.
std::vector<std::string> preset_names();

// The error lists the known names.
Result<ModelConfig> find_preset(std::string_view name, uint64_t seed = 0);

}  // namespace moehub
