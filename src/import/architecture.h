#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/result.h"
#include "model/config.h"

namespace moehub {

enum class Family : uint8_t { kGraniteMoe, kQwen3Moe };

// What a checkpoint's config.json says. The multipliers go into the weights.
struct Architecture {
  Family family = Family::kGraniteMoe;
  ModelConfig config;  // named after its model_type
  bool tied_head = false;
  double embedding_multiplier = 1;
  double query_multiplier = 1;  // beyond the usual 1 / sqrt(head size)
  double residual_multiplier = 1;
  double logit_multiplier = 1;
};

// Refuses, by name, any setting that would be computed wrongly.
Result<Architecture> architecture_from_json(std::string_view text);
// The end tokens of generation_config.json, if it has any, replace those of config.json.
Result<> set_end_tokens(std::string_view text, ModelConfig& config);

}  // namespace moehub
