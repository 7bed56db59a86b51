#pragma once

#include "streams/rocks/database.h"

namespace moehub::rocks {

// Replaces a damaged folder that nobody has open with one that holds whatever could be read, and
// kSalvagedKey. After a failure or a crash the folder still counts as damaged.
Status salvage(const std::filesystem::path& folder);
// Removes what a crash in salvage() may have left beside the folder.
void clean_up_after_salvage(const std::filesystem::path& folder);

}  // namespace moehub::rocks
