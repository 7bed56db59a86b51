#pragma once

// Checks and restores a copy of a member's store while that member is stopped. The calls block.

#include <cstdint>
#include <filesystem>

#include "base/result.h"
#include "streams/erasure/erasure_log.h"
#include "streams/replica.h"

namespace moehub {

// Reads every record, and returns their number. Fails unless `backup` is a whole store of the member `self`,
// under any name, with only the streams of `group`.
Result<uint64_t> check_backup(const std::filesystem::path& backup, const ReplicaOptions& options, NodeId self,
                              GroupId group);

// When the last of its streams expires, or 0.
Result<Micros> last_expiry_in(const std::filesystem::path& backup, const ReplicaOptions& options,
                              NodeId self);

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
