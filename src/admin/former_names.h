#pragma once

#include <filesystem>
#include <string>

#include "admin/cluster_client.h"

namespace moehub {

// Whether the coordinators have counted streams under a name of which the keys file knows nothing. If
// `address` names no cluster, a cluster file beside the keys file may. False if none uses that keys file, and
// an error if its coordinators cannot all say.
Result<bool> has_been_used_unlisted(const std::string& name, const std::filesystem::path& keys_file,
                                    ClusterAddress address);

}  // namespace moehub
