#pragma once

#include "base/request.h"
#include "text/request_fields.h"
#include "text/token_limits.h"

namespace moehub {

constexpr size_t kMaxLogitBiases = 1024;

struct SamplingSettings {
  Sampling sampling;
  Extras extras;            // only those that change which token is chosen
  bool seed_given = false;  // if not, the seed is 0
};

// Takes a field that `body` lacks from `defaults`.
Parsed<SamplingSettings> parse_sampling_settings(const nlohmann::json& body, const nlohmann::json& defaults,
                                                 const TokenLimits& limits);

}  // namespace moehub
