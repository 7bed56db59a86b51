#pragma once

// Finding damage. Nothing here changes the folder, whereas opening it for writing destroys the evidence.

#include <rocksdb/metadata.h>

#include "streams/rocks/witness.h"

namespace moehub::rocks {

// Whether a folder that nobody has open still holds every synced write. A new or missing folder does.
Status inspect(const std::filesystem::path& folder, const Witness& witness, bool with_tables);
// Reads all of one table's file, and leaves none of it in the page cache.
Status check_table(const rocksdb::LiveFileMetaData& table);
// Whether the files that list the tables can be read. The folder may be open.
Status check_catalogue(const std::filesystem::path& folder, const Witness& witness);

}  // namespace moehub::rocks
