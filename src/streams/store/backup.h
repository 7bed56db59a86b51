#pragma once

// Checks and restores a copy of a member's store while that member is stopped. The calls block.

#include <cstdint>
#include <filesystem>

#include "base/result.h"
#include "streams/erasure/erasure_log.h"
#include "streams/replica.h"

namespace moehub {

struct BackupContents {
  uint64_t streams = 0;
  Micros last_expiry_wall = 0;  // of any of them
};

// Reads every record. Fails unless `backup` is a whole store of the member `self`, under any name, with only
// the streams of `group`.
Result<BackupContents> check_backup(const std::filesystem::path& backup, const ReplicaOptions& options,
                                    NodeId self, GroupId group);

struct MergeTerms {
  bool accept_loss = false;  // of what the folder's disk cannot read at present
  // Any stream may have been erased since the backup, so without this they are only charged.
  bool with_streams = false;
  Micros wall = SystemClock().wall();
  // Called once nothing can refuse the restore, and before the folder's records change.
  std::function<Result<>()> on_beginning = [] { return Result<>(); };
};

// Merges `backup` into `folder` as a peer's records would be, so the tokens, endings and erasures of both
// hold. The disk then counts as an older copy. A damaged `folder` is copied to `aside` and salvaged first.
// The `logged` erasures and rows hold too. It can be interrupted and run again.
Result<> merge_backup(const std::filesystem::path& backup, const std::filesystem::path& folder,
                      const std::filesystem::path& aside, const Logged& logged, const ReplicaOptions& options,
                      NodeId self, const MergeTerms& terms = {});

}  // namespace moehub
