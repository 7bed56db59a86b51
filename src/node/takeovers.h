#pragma once

// Coordinators that were stopped while others went on without their folders cannot see that on their own
// disks, and may later return as a majority. So a note beside the cluster file tells them.

#include <cstdint>
#include <filesystem>

#include "base/ids.h"
#include "base/result.h"

namespace moehub {

std::filesystem::path takeover_file(const std::filesystem::path& cluster_file, GroupId group);

// Gives the group a new number.
Result<> note_takeover(const std::filesystem::path& cluster_file, GroupId group);

// The number of the group's last takeover, or 0 if there is no note.
Result<uint64_t> read_takeover(const std::filesystem::path& cluster_file, GroupId group);

}  // namespace moehub
