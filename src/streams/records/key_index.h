#pragma once

#include <map>
#include <vector>

#include <absl/container/btree_set.h>

#include "base/ids.h"
#include "protocol/key_mark.h"
#include "streams/records/old_keys.h"

namespace moehub {

// The key marks of a member's records, endings and erasures. Each of those adds and removes its own.
class KeyIndex {
 public:
  void add(const StreamId& id, const KeyMark& mark) {
    if (mark.epoch != 0) ++epochs_[mark.epoch];
    if (mark.digest != 0) ids_.emplace(mark.digest, id);
    if (mark.key_hash != 0) ids_.emplace(mark.key_hash, id);
    if (mark.old_key != 0) old_keys_.add(mark.old_key);
  }

  void remove(const StreamId& id, const KeyMark& mark) {
    if (mark.epoch != 0 && --epochs_.at(mark.epoch) == 0) epochs_.erase(mark.epoch);
    if (mark.digest != 0) ids_.erase(ids_.find({mark.digest, id}));
    if (mark.key_hash != 0) ids_.erase(ids_.find({mark.key_hash, id}));
    if (mark.old_key != 0) old_keys_.remove(mark.old_key);
  }

  // By a mark's digest or its key's hash.
  std::vector<StreamId> ids_with(uint64_t hash) const {
    std::vector<StreamId> ids;
    for (auto next = ids_.lower_bound({hash, {}}); next != ids_.end() && next->first == hash; ++next)
      ids.push_back(next->second);
    return ids;
  }

  const OldKeys& old_keys() const { return old_keys_; }

  KeysHeld held() const {
    if (epochs_.empty()) return {};
    return {epochs_.size() == 1 ? epochs_.begin()->first : KeyMark::kUnknownEpoch,
            !ids_.empty() || !old_keys_.empty()};
  }

 private:
  absl::btree_multiset<std::pair<uint64_t, StreamId>> ids_;
  std::map<uint32_t, size_t> epochs_;
  OldKeys old_keys_;
};

}  // namespace moehub
