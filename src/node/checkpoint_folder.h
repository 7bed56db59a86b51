#pragma once

#include <filesystem>

#include "engine/cache/checkpoint_disk.h"

namespace moehub {

// A folder of files. Failed writes are not reported, since checkpoints can be computed again.
class CheckpointFolder final : public CheckpointDisk {
 public:
  // It writes nothing while the disk has less than `reserve_bytes` free.
  CheckpointFolder(std::filesystem::path folder, uint64_t reserve_bytes);

  std::map<std::string, uint64_t> list() override;
  void write(const std::string& name, ByteView contents) override;
  bool rename(const std::string& from, const std::string& to) override;
  Bytes read(const std::string& name, uint64_t bytes) override;
  bool erase(const std::string& name) override;

 private:
  std::filesystem::path folder_;
  uint64_t reserve_bytes_;
};

}  // namespace moehub
