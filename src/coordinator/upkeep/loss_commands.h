#pragma once

#include <optional>
#include <vector>

#include "protocol/status.h"
#include "streams/replica.h"

namespace moehub {

// Carries out the commands behind `moehub declare-lost`. Empty for any other.
std::optional<AdminReply> answer_about_loss(const AdminCommand& command, const std::vector<NodeId>& members,
                                            Replica& replica);

}  // namespace moehub
