#pragma once

// Keeps one cluster's backups and log lines from passing for another's. A mark is a short hash of the secret,
// and a note in each coordinator's folder lists those that it has run under.

#include <filesystem>
#include <optional>
#include <string>

#include "base/result.h"
#include "streams/erasure/erasure_log.h"

namespace moehub {

struct ClusterNote {
  Micros wall = 0;                 // when it was written
  std::vector<ClusterMark> marks;  // the latest comes last

  void add(ClusterMark mark);
};

ClusterMark cluster_mark_of(const std::string& secret);

// Empty if the folder is new, or from before store format 6.
Result<std::optional<ClusterNote>> read_cluster_note(const std::filesystem::path& data_dir);
Result<> write_cluster_note(const std::filesystem::path& data_dir, const ClusterNote& note);

// Adds the mark to the folder's note, and to this process's lines for a restore.
void mark_folder_and_log(const std::filesystem::path& data_dir, ClusterMark mark, Micros wall);

}  // namespace moehub
