#pragma once

#include <memory>

#include "engine/context.h"
#include "engine/holdings.h"

namespace moehub {

// Has other holders repeat the samples in the context's tray, and repeats theirs. If its own node proves to
// have miscomputed, it sends the control lane a Confession, and from then on leaves `holdings` no weights.
std::unique_ptr<Actor> make_auditor(const EngineContext& context, Holdings& holdings);

}  // namespace moehub
