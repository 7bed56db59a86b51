#pragma once

// Folders whose entries outlast a power cut. These calls block.

#include <filesystem>

#include "base/result.h"

namespace moehub {

Result<> sync_folder(const std::filesystem::path& folder);
// Makes the folder and its missing parents, and syncs the folders that name them.
Result<> make_folders(const std::filesystem::path& folder);

}  // namespace moehub
