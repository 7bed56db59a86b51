#include "streams/store/rocks/stamp.h"

#include <random>

namespace moehub::rocks {

Status read_stamp(rocksdb::DB& db, Stamp& stamp) {
  stamp = {};
  std::string value;
  Status found = db.Get({}, Stamp::kKey, &value);
  value.copy(reinterpret_cast<char*>(&stamp), sizeof stamp);
  return found.IsNotFound() ? Status::OK() : found;
}

Status add_next_stamp(Stamp& stamp, rocksdb::WriteBatch& batch) {
  if (stamp.store == 0) {
    std::random_device random;
    stamp.store = std::uniform_int_distribution<uint64_t>(1)(random);
  }
  ++stamp.commits;
  return batch.Put(Stamp::kKey, {reinterpret_cast<const char*>(&stamp), sizeof stamp});
}

}  // namespace moehub::rocks
