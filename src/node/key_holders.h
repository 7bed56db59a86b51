#pragma once

#include <filesystem>

#include "plan/cluster_config.h"
#include "protocol/groups.h"

namespace moehub {

// Notes in `data_dir` which groups share the Idempotency-Keys under `config`, and returns all that have ever
// been noted there. Blocks.
PastKeyHolders note_key_holders(const std::filesystem::path& data_dir, const ClusterConfig& config);

}  // namespace moehub
