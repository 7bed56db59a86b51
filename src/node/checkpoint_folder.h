#pragma once

#include <filesystem>
#include <functional>
#include <future>
#include <optional>

#include "engine/cache/checkpoint_disk.h"
#include "plan/settings.h"

namespace moehub {

// A coordinator on the same disk must never be refused room for the sake of checkpoints.
inline uint64_t checkpoint_reserve(const Settings& settings) {
  return (uint64_t{settings.min_free_disk_mib} + 2048) << 20;
}

// A folder of files. Failures are not logged, since checkpoints can be computed again.
class CheckpointFolder final : public CheckpointDisk {
 public:
  // It writes nothing while the disk has less than `reserve_bytes` free. It waits only briefly for a
  // disk that hangs, or for `is_ours`, which may block.
  CheckpointFolder(std::filesystem::path folder, uint64_t reserve_bytes, std::function<bool()> is_ours);

  bool is_ready() override;
  std::map<std::string, uint64_t> list() override;
  bool write(const std::string& name, uint64_t offset, ByteView contents) override;
  bool read(const std::string& name, uint64_t offset, std::span<uint8_t> out) override;
  bool wipe(const std::string& name, uint64_t offset, uint64_t bytes) override;
  bool cut(const std::string& name, uint64_t bytes) override;

 private:
  std::filesystem::path folder_;
  uint64_t reserve_bytes_;
  std::shared_future<std::optional<std::map<std::string, uint64_t>>> first_files_;  // none unless it is ours
};

}  // namespace moehub
