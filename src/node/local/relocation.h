#pragma once

// Lets the folder of `moehub up` be moved or copied.

#include <filesystem>

#include "base/result.h"
#include "plan/cluster_config.h"

namespace moehub {

// Points paths into the folder where the cluster last ran at `dir` instead, and gives it a secret of its own.
// Refuses a copy that would still share a coordinator's data with its original, or may have been using it.
Result<> follow_folder(const std::filesystem::path& dir, ClusterConfig& config);

// Records that the cluster last ran in `dir`.
Result<> note_location(const std::filesystem::path& dir);

}  // namespace moehub
