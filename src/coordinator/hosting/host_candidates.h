#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "coordinator/hosting/host_choice.h"
#include "protocol/groups.h"

namespace moehub {

struct HostWanted {
  StreamId id;
  uint64_t model_fingerprint = 0;
  bool is_saved = false;
  bool needs_spare_room = false;
  std::optional<GroupId> rows_at;  // probably
};

// One coordinator of each group that could compute a stream, with its usual host first. Keepers with the same
// news agree on the order, so a stream that changes its keeper keeps its host.
std::vector<HostCandidate> host_candidates(const GroupTable& table, const HostWanted& wanted,
                                           const std::function<bool(NodeId)>& is_doubted);

}  // namespace moehub
