#pragma once

#include <filesystem>
#include <future>

#include "base/descriptor.h"
#include "base/result.h"
#include "plan/cluster_config.h"

namespace moehub {

// A restore keeps this file in the folder from before its first change until its last is on disk.
constexpr const char* kUnfinishedRestore = "restore-unfinished";
Result<> check_no_restore_is_unfinished(const std::filesystem::path& data_dir);

// A node's hold on its data_dir, which lasts while any copy of this lives. A worker can do without the
// folder, so it waits only briefly for a disk that hangs, and gets the folder if that disk ever answers.
class DataDirLock {
 public:
  static Result<DataDirLock> take(const NodeConfig& node);

  // Blocks while the disk hangs.
  bool is_held() const { return lock_.get() && *lock_.get(); }

 private:
  std::shared_future<Result<Descriptor>> lock_;
};

}  // namespace moehub
