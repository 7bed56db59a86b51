#pragma once

#include <functional>
#include <memory>

#include "engine/context.h"
#include "engine/holdings.h"

namespace moehub {

// What a lane can repeat samples with.
struct AuditWeights {
  Holdings& holdings;
  const HeadWeights* hub = nullptr;
  // For a third opinion on a part that it does not hold. It may block, and so may the source.
  std::function<std::shared_ptr<const TensorSource>()> open_model;
};

// Has other nodes repeat the samples in the context's tray, and repeats theirs. If its own node proves to
// have miscomputed, it sends the control lane a Confession, and from then on leaves the holdings no weights.
std::unique_ptr<Actor> make_auditor(const EngineContext& context, AuditWeights weights);

}  // namespace moehub
