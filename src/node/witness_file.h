#pragma once

#include <chrono>
#include <filesystem>
#include <future>

#include "node/data_dir_lock.h"
#include "streams/replication/counter_witness.h"

namespace moehub {

// The file `coordinators` in a worker's data_dir. A worker can do without it, so a disk that hangs or fails
// holds nothing up.
class WitnessFile final : public WitnessDisk {
 public:
  WitnessFile(const std::filesystem::path& data_dir, DataDirLock lock);

  std::optional<Bytes> read() override;
  bool write(const Bytes& contents) override;

 private:
  const std::filesystem::path file_;
  const DataDirLock lock_;
  const std::chrono::steady_clock::time_point give_up_at_;
  const std::shared_future<std::string> found_;
  std::shared_future<Result<>> writing_;
  bool has_warned_ = false;
};

}  // namespace moehub
