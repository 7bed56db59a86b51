#pragma once

// 0.7.0 and earlier saved nothing of an Idempotency-Key but its time, if it had one, and an id that depends
// on the model. Under another model a retry cannot find such a stream, so it must be refused instead.

#include <cstdint>
#include <map>

#include "base/request.h"

namespace moehub {

// For KeyMark::old_key, from a request as those releases saved it. `dated` is false if the release may have
// left out a key's time.
uint64_t old_key_of(const Request& request, bool dated);

// For an erasure by 0.7.0, which does not show whether there was a key.
uint64_t any_old_key_of(OwnerId owner, uint64_t model_fingerprint);

// The old keys of a member's records, endings and erasures.
class OldKeys {
 public:
  void add(uint64_t old_key) { ++counts_[old_key]; }
  void remove(uint64_t old_key) {
    if (--counts_.at(old_key) == 0) counts_.erase(old_key);
  }
  bool empty() const { return counts_.empty(); }

  // Whether a model other than this one has a stream that a key with this time, or with none (0), may have
  // begun.
  bool may_have_other_model(OwnerId owner, int64_t key_seconds, uint64_t model_fingerprint) const;

 private:
  std::map<uint64_t, size_t> counts_;
};

}  // namespace moehub
