#pragma once

#include <string>
#include <vector>

#include "membership/group_view.h"

namespace moehub {

// Names each site, and each machine or rack with several coordinators or workers, whose loss would stop the
// group now. One that has the whole group goes without saying.
std::vector<std::string> find_fatal_losses(const GroupView& view);

}  // namespace moehub
