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

struct BackupContents {
  uint64_t streams = 0;
  Micros last_expiry_wall = 0;  // of any of them
};

// Fails unless it is whole, and that coordinator's.
Result<BackupContents> check_data_folder(const ClusterConfig& config, const NodeConfig& node,
                                         const std::filesystem::path& backup);

// What becomes of the backup's streams. Any of them may have been erased since, whatever the logs say.
enum class BackupStreams : uint8_t { kMustHaveExpired, kLeftOut, kRestored };

struct RestoreChoices {
  BackupStreams streams = BackupStreams::kMustHaveExpired;
  bool accept_loss = false;  // as in MergeTerms
};

// Fails if the operator has yet to choose what becomes of some stream.
Result<> check_choice(BackupStreams choice, const BackupContents& contents);

// Adds the backup to whatever the stopped coordinator's own folder still holds. If that was damaged, it
// returns where a copy of it was put.
Result<std::optional<std::filesystem::path>> restore_data_folder(const ClusterConfig& config,
                                                                 const NodeConfig& node,
                                                                 const std::filesystem::path& backup,
                                                                 const ClusterLogs& logs,
                                                                 RestoreChoices choices);

}  // namespace moehub
