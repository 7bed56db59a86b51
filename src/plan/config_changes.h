#pragma once

// What an edit of the cluster file means for a node that is already running.

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "plan/cluster_config.h"

namespace moehub {

// `running`, but with the edited values of those settings that need no restart.
Settings settings_in_force(const Settings& running, const Settings& edited);

// The keys whose edits are not in force on `node`, which both files list.
std::vector<std::string> keys_awaiting_restart(const ClusterConfig& at_start, const ClusterConfig& edited,
                                               std::string_view node);

// Every file and folder that it names.
std::vector<std::string*> paths_of(ClusterConfig& config);

// Equal for files that say the same, however they are written and in whichever folder they lie.
uint64_t digest_of(ClusterConfig config);

}  // namespace moehub
