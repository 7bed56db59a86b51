#pragma once

#include "streams/store/rocks/database.h"

namespace moehub::rocks {

// Goes into every commit, so that a log which is whole but is an earlier one, or another store's, shows.
struct Stamp {
  // It sorts before any key of the store's user.
  static constexpr const char* kKey = " ";

  uint64_t store = 0;  // random; 0 before the first commit
  uint64_t commits = 0;
};

Status read_stamp(rocksdb::DB& db, Stamp& stamp);
// Makes `stamp` the next one, and adds it to the batch.
Status add_next_stamp(Stamp& stamp, rocksdb::WriteBatch& batch);
// Whether `later` can follow `earlier` in one store.
inline bool follows(const Stamp& later, const Stamp& earlier) {
  return earlier.store == 0 || (later.store == earlier.store && later.commits >= earlier.commits);
}

}  // namespace moehub::rocks
