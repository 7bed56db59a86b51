#pragma once

// Keeps one cluster's backups and log lines from passing for another's. A mark is a short hash of the secret,
// and a note in each coordinator's folder lists those that it has run under.

#include <filesystem>
#include <memory>
#include <optional>

#include "streams/erasure/erasure_log.h"
#include "streams/replica.h"

namespace moehub {

struct ClusterNote {
  Micros wall = 0;                 // the folder was in use then
  std::vector<ClusterMark> marks;  // the latest comes last

  void add(ClusterMark mark);
};

ClusterMark cluster_mark_of(const std::string& secret);

// Empty if the folder is new, or an earlier release could still use it.
Result<std::optional<ClusterNote>> read_cluster_note(const std::filesystem::path& data_dir);
Result<> write_cluster_note(const std::filesystem::path& data_dir, const ClusterNote& note);

// Keeps the note, and has this process's lines for a restore marked.
std::unique_ptr<Actor> make_cluster_marker(const std::filesystem::path& data_dir, bool folder_is_new,
                                           ClusterMark mark, const Replica& replica, const Clock& clock);

}  // namespace moehub
