#pragma once

#include <vector>

#include "protocol/actor.h"
#include "streams/replica.h"

namespace moehub {

// A coordinator's part in protocol/erasure_watch.h. Any other message is ignored.
void answer_about_erasures(const Envelope& envelope, const std::vector<NodeId>& members, Replica& replica,
                           Transport& transport);

}  // namespace moehub
