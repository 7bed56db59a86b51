#pragma once

// The files in which each coordinator of a release up to 0.9.0 kept its own counts. They are only read.

#include <filesystem>
#include <string>
#include <vector>

#include "base/result.h"
#include "streams/ledger/usage.h"

namespace moehub {

// The coordinator's own, and then any that a restore has left. Logs one that is damaged.
std::vector<OldUsage> read_old_usage(const std::filesystem::path& data_dir, const std::string& coordinator);

// Copies a backup's files to where read_old_usage() finds them.
Result<> restore_old_usage(const std::filesystem::path& backup, const std::filesystem::path& data_dir,
                           const std::string& coordinator);

}  // namespace moehub
