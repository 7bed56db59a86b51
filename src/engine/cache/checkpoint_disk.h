#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "base/wire.h"

namespace moehub {

// Named files of derived data. Nothing is synced, and any file may come back damaged or not at all. Calls
// block, are made by one thread at a time, and return false if they may have failed.
class CheckpointDisk {
 public:
  virtual ~CheckpointDisk() = default;
  // Never blocks. No other call is made until this is true.
  virtual bool is_ready() { return true; }
  // Each name that it began with, and its size. Never blocks.
  virtual std::map<std::string, uint64_t> list() = 0;
  // Makes or lengthens the file if need be.
  virtual bool write(const std::string& name, uint64_t offset, ByteView contents) = 0;
  virtual bool read(const std::string& name, uint64_t offset, std::span<uint8_t> out) = 0;
  // Leaves zeros, and the size as it was.
  virtual bool wipe(const std::string& name, uint64_t offset, uint64_t bytes) = 0;
  // Leaves at most its first `bytes`, and no file if that is 0.
  virtual bool cut(const std::string& name, uint64_t bytes) = 0;
};

}  // namespace moehub
