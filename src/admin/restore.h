#pragma once

// Checks and restores an unpacked copy of a coordinator's data folder, and leaves that as it was.

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>

#include "base/result.h"
#include "plan/cluster_config.h"
#include "streams/erasure/log_reader.h"
#include "streams/store/backup.h"

namespace moehub {

// The marks that this cluster is known to have had, `vouched` among them. Fails if the backup is another's.
Result<std::set<ClusterMark>> check_cluster(const ClusterConfig& config, const NodeConfig& node,
                                            const std::filesystem::path& backup,
                                            std::set<ClusterMark> vouched);

// Fails if the logs show that they may lack something that a majority logged after the backup.
Result<> check_logs(const ClusterConfig& config, const NodeConfig& node, const std::filesystem::path& backup,
                    const ClusterLogs& logs);

// The number of streams in it. Fails unless it is whole, and that coordinator's.
Result<uint64_t> check_data_folder(const ClusterConfig& config, const NodeConfig& node,
                                   const std::filesystem::path& backup);

// Adds the backup to whatever the stopped coordinator's own folder still holds. If that was damaged, it
// returns where a copy of it was put.
Result<std::optional<std::filesystem::path>> restore_data_folder(const ClusterConfig& config,
                                                                 const NodeConfig& node,
                                                                 const std::filesystem::path& backup,
                                                                 const ClusterLogs& logs, MergeTerms terms);

}  // namespace moehub
