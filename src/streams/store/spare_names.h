#pragma once

// Only a store's header says which group wrote it, and damage can take that with the rest of the store. The
// folder would then pass for a damaged one of whichever group starts it.

#include <filesystem>
#include <memory>

#include "base/ids.h"
#include "streams/store/store.h"

namespace moehub {

// Copies the members' names from each header into a file beside `folder`. If a salvage leaves no header, a
// scan finds one with only those names, or with none if the file is lost too.
std::unique_ptr<Store> with_spare_names(std::unique_ptr<Store> store, const std::filesystem::path& folder);

// By that file alone, so the store may be in use.
bool is_a_peers_store(const std::filesystem::path& folder, const std::vector<NodeId>& members, NodeId self);

}  // namespace moehub
