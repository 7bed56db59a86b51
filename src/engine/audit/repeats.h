#pragma once

#include <optional>

#include "engine/audit/sample_weights.h"
#include "engine/context.h"
#include "protocol/audits.h"

namespace moehub {

// Its result, computed on one thread. Empty if it is not a sample of such weights. Any sample is safe to
// repeat.
std::optional<uint64_t> repeat(const EngineContext& context, const WorkSample& sample,
                               SampleWeights& weights);

}  // namespace moehub
