#pragma once

#include <cstdint>

#include "engine/holdings.h"

namespace moehub {

// Takes a made-up piece through a span that has its experts, so that the first real one finds its memory
// ready. Returns the pace, as a PaceMeter would.
uint32_t run_trial_pass(const ModelConfig& config, const PartWeights& span, uint32_t threads);

}  // namespace moehub
