#pragma once

#include <filesystem>
#include <memory>

#include "base/result.h"
#include "plan/cluster_config.h"
#include "protocol/groups.h"

namespace moehub {

// Adds those that are noted in a backup of a data folder.
Result<> restore_key_holders(const std::filesystem::path& backup, const std::filesystem::path& data_dir);

// Notes in `data_dir` which groups share the Idempotency-Keys under `config`, and returns all that have ever
// been noted there. Blocks.
PastKeyHolders note_key_holders(const std::filesystem::path& data_dir, const ClusterConfig& config);

// For the control lane: notes there those that gossip names too, without blocking.
std::unique_ptr<Actor> make_key_holder_listener(std::filesystem::path data_dir);

}  // namespace moehub
