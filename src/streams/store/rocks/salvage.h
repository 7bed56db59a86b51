#pragma once

#include "streams/store/rocks/database.h"

namespace moehub::rocks {

// Leaves whatever could be read of a damaged folder that nobody has open, and kSalvagedKey. It works inside
// the folder, which may be a link or a mount point. After a failure or a crash the folder is either as it
// was, and marked as damaged, or finish_salvage() completes the work.
Status salvage(const std::filesystem::path& folder, const rocksdb::Options& options);
// Call before using a folder. Completes an interrupted salvage, or removes its draft.
Status finish_salvage(const std::filesystem::path& folder);

}  // namespace moehub::rocks
