#pragma once

#include <string>
#include <string_view>

#include "base/result.h"
#include "model/config.h"

namespace moehub {

// The contents of config.json. Equal configurations give equal text, so the fingerprint can hash it.
std::string config_to_json(const ModelConfig& config);

// Accepts only a configuration that the arithmetic can run. The error names the key.
Result<ModelConfig> config_from_json(std::string_view text);

}  // namespace moehub
