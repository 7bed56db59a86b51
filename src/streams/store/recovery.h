#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "streams/ledger/packed_rows.h"
#include "streams/records/ended_index.h"
#include "streams/store/disk_format.h"
#include "streams/store/store.h"
#include "streams/upgrade/upgrade.h"

namespace moehub {

// What a member's disk held when it started.
struct Recovered {
  uint32_t format = kFirstFormat;
  std::optional<StoredHeader> header;
  EndedIndex ended;
  std::vector<Erasure> erasures;
  std::vector<SavedPledge> pledges;
  PackedRows rows;
  // With the log replayed; `rewrite` is set on those that it extended.
  std::map<StreamId, Record> unfinished;
  // For the first commit: it empties the log and erases the remains of lost records.
  Store::Entries corrections;
  std::optional<OldRetention> old_retention;
  // The store has been salvaged, so anything may be missing or out of date.
  bool salvaged = false;
  // If not empty, the entries contradict each other although the store knows of no damage. Ignore the rest.
  std::string damage;
};

// Reads everything but the bodies of finished records, and after a salvage those too. A store of an earlier
// format is upgraded first. `done` runs inside the store's poll().
void recover(Store& store, UpgradeOptions options, std::function<void(Result<Recovered>)> done);

}  // namespace moehub
