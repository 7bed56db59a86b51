#pragma once

#include <atomic>
#include <chrono>

#include "base/descriptor.h"
#include "streams/store/rocks/database.h"

namespace moehub::rocks {

// Tells a folder from its copies, by the inodes and birth times of the witness and of an empty marker file.
// Copying over the files would keep those, so the marker is renamed as the store changes: the copy's then
// comes back beside it. That trips tools that read the folder, so most commits only leave their count in the
// name of one of the folder's extended attributes, which such a copy does not take away.
class Place {
 public:
  explicit Place(std::filesystem::path folder) : folder_(std::move(folder)) {}

  // Whenever the database has been opened, with the count in its stamp.
  Status read(uint64_t commits);
  // Before a write that a copy put back must not hide, even after a power cut. Not beside read().
  void note_change();
  // After every synced write, before anybody hears of it. Not beside read().
  void note_commit(uint64_t commits);
  // So that the count outlasts a power cut.
  Status sync() const;
  // Any thread may call.
  uint64_t hash() const { return hash_; }

 private:
  const std::filesystem::path folder_;
  Descriptor opened_folder_;
  std::vector<uint64_t> noted_commits_;
  std::filesystem::path marker_;
  std::chrono::steady_clock::time_point renamed_at_;
  std::atomic<uint64_t> hash_ = 0;
};

}  // namespace moehub::rocks
