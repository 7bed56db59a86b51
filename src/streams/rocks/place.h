#pragma once

#include <atomic>

#include "streams/rocks/database.h"

namespace moehub::rocks {

// A hash of what no copy of a file can keep: the inode and birth time of the witness, which every commit
// rewrites, and the change time of RocksDB's IDENTITY, which nothing does. The database must be open.
Status read_place(const std::filesystem::path& folder, std::atomic<uint64_t>& place);

}  // namespace moehub::rocks
