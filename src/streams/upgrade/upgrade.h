#pragma once

// Converts a store of formats 1 to 4 to today's. Nothing outside this folder reads those.

#include <functional>
#include <string>

#include "streams/store/formats.h"
#include "streams/store/store.h"

namespace moehub {

// No key of today's format is such, and one is left for as long as an upgrade is unfinished.
bool awaits_upgrade(const Store::Entry& entry);

struct UpgradeOptions {
  Micros retention = 0;                    // the present setting, which is proposed as OldRetention
  uint32_t newest_format = kNewestFormat;  // a later one is refused
};

// Each write replaces some entries by their new forms, so it can be cut short and begun again at any point.
// `done` runs inside the store's poll(). It gets the key of an entry that cannot be read, where the upgrade
// has stopped, or else an empty one. In a salvaged store, such entries are dropped instead.
void upgrade_store(Store& store, UpgradeOptions options, std::function<void(Result<std::string>)> done);

}  // namespace moehub
