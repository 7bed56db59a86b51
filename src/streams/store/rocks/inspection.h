#pragma once

// Finding damage. Nothing here changes the folder, whereas opening it for writing destroys the evidence.

#include "streams/store/rocks/table_guard.h"
#include "streams/store/rocks/witness.h"

namespace moehub::rocks {

// Whether a folder that nobody has open still holds every synced write. A new or missing folder does. Admits
// its tables to the guard.
Status inspect(const std::filesystem::path& folder, const Witness& witness, TableGuard& guard);
// Whether the files that list the tables can be read. The folder may be open.
Status check_catalogue(const std::filesystem::path& folder, const Witness& witness);
// Whether a table's blocks are whole and it was written under this name, which needs no manifest.
Status check_table_alone(const std::filesystem::path& table);

}  // namespace moehub::rocks
