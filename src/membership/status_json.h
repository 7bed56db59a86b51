#pragma once

#include <string>

#include "membership/group_view.h"
#include "membership/ledger.h"
#include "protocol/groups.h"
#include "protocol/scheduling.h"
#include "protocol/status.h"

namespace moehub {

// protocol/status.h gives the shape.
std::string status_json(const GroupView& view, const Ledger& ledger, const Health& health,
                        const GroupTable& groups, const SchedulingState& scheduling,
                        const std::vector<GatewayFile>& gateways);

}  // namespace moehub
