#pragma once

#include <map>
#include <vector>

#include "base/result.h"
#include "protocol/supply.h"
#include "supply/canvass.h"

namespace moehub {

using ModelAnswers = std::map<NodeId, ThisModel>;

// Which model belongs in a folder that does not say so itself. It is the one that most of the group's
// coordinators have. Failing that, as in a new cluster, all of them must answer, and no two nodes may differ.
// `votes_itself` counts the asker among those coordinators. Until `is_complete`, more answers may come.
Result<uint64_t> choose_model(const ModelAnswers& answers, const std::vector<Neighbour>& neighbours,
                              bool votes_itself, bool is_complete);

}  // namespace moehub
