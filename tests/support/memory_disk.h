#pragma once

#include <algorithm>

#include "engine/cache/checkpoint_disk.h"

namespace moehub {

// It outlives its worker, and a test may do anything to its files.
struct MemoryCheckpointDisk : CheckpointDisk {
  std::map<std::string, uint64_t> list() override {
    std::map<std::string, uint64_t> sizes;
    for (const auto& [name, contents] : files) sizes[name] = contents.size();
    return sizes;
  }
  bool write(const std::string& name, uint64_t offset, ByteView contents) override {
    Bytes& file = files[name];
    file.resize(std::max(file.size(), offset + contents.size()));
    std::ranges::copy(contents, file.data() + offset);
    return true;
  }
  bool read(const std::string& name, uint64_t offset, std::span<uint8_t> out) override {
    if (!files.contains(name) || files[name].size() < offset + out.size()) return false;
    std::copy_n(files[name].data() + offset, out.size(), out.data());
    return true;
  }
  bool wipe(const std::string& name, uint64_t offset, uint64_t bytes) override {
    if (files.contains(name) && offset < files[name].size())
      std::fill_n(files[name].data() + offset, std::min(bytes, files[name].size() - offset), 0);
    return true;
  }
  bool cut(const std::string& name, uint64_t bytes) override {
    if (bytes == 0) files.erase(name);
    if (files.contains(name) && files[name].size() > bytes) files[name].resize(bytes);
    return true;
  }

  std::map<std::string, Bytes> files;
};

}  // namespace moehub
