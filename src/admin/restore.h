#pragma once

// Checks and restores an unpacked copy of a coordinator's data folder, and leaves that as it was.

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>

#include "base/result.h"
#include "plan/cluster_config.h"
#include "streams/erasure/erasure_log.h"

namespace moehub {

// The number of streams in it. Fails unless it is whole, and that coordinator's.
Result<uint64_t> check_data_folder(const ClusterConfig& config, const std::string& name,
                                   const std::filesystem::path& backup);

// Adds the backup to whatever the stopped coordinator's own folder still holds. If that was damaged, it
// returns where a copy of it was put.
Result<std::optional<std::filesystem::path>> restore_data_folder(const ClusterConfig& config,
                                                                 const std::string& name,
                                                                 const std::filesystem::path& backup,
                                                                 const Logged& logged);

}  // namespace moehub
