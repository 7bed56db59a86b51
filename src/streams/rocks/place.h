#pragma once

#include <atomic>
#include <chrono>

#include "streams/rocks/database.h"

namespace moehub::rocks {

// Tells a folder from its copies, by the inodes and birth times of the witness and of an empty marker file.
// Copying over the files would keep those, so the marker is renamed as the store changes: the copy's then
// comes back beside it.
class Place {
 public:
  explicit Place(std::filesystem::path folder) : folder_(std::move(folder)) {}

  // Whenever the database has been opened.
  Status read();
  // Before a write that a copy put back must not hide. Not beside read().
  void note_change();
  // Any thread may call.
  uint64_t hash() const { return hash_; }

 private:
  const std::filesystem::path folder_;
  std::filesystem::path marker_;
  std::chrono::steady_clock::time_point renamed_at_;
  std::atomic<uint64_t> hash_ = 0;
};

}  // namespace moehub::rocks
