#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "streams/disk_format.h"
#include "streams/record.h"
#include "streams/store.h"

namespace moehub {

// What a member's disk held when it started.
struct Recovered {
  std::optional<StoredHeader> header;
  std::vector<std::pair<StreamId, EndedEntry>> ended;
  // With the log replayed; `rewrite` is set on those that it extended.
  std::map<StreamId, Record> unfinished;
};

// Reads everything but the bodies of finished records. `done` runs inside the store's poll().
void recover(Store& store, std::function<void(Result<Recovered>)> done);

}  // namespace moehub
