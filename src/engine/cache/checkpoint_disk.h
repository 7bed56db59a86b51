#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "base/wire.h"

namespace moehub {

// Named files of derived data. Nothing is synced, and any file may come back damaged or not at all. Calls
// block, and are made by one thread at a time.
class CheckpointDisk {
 public:
  virtual ~CheckpointDisk() = default;
  // Never blocks. No other call is made until this is true.
  virtual bool is_ready() { return true; }
  // Each name that it began with, and its size. Never blocks.
  virtual std::map<std::string, uint64_t> list() = 0;
  // `contents` are no shorter than those of any file that has the name already.
  virtual void write(const std::string& name, ByteView contents) = 0;
  // False if `from` may still be there.
  virtual bool rename(const std::string& from, const std::string& to) = 0;
  // Its first `bytes`, or nothing if they cannot be read.
  virtual Bytes read(const std::string& name, uint64_t bytes) = 0;
  // False if it may still be there.
  virtual bool erase(const std::string& name) = 0;
};

}  // namespace moehub
