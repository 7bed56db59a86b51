#include "streams/records/old_keys.h"

#include <xxhash.h>

#include "base/wire.h"

namespace moehub {
namespace {

constexpr int64_t kAnyTime = -1;
constexpr uint64_t kModelBits = UINT32_MAX;

// Stored, so it must never change. It is not 0, and those of one owner and time sort together.
uint64_t old_key(OwnerId owner, int64_t key_seconds, uint64_t model_fingerprint) {
  const uint64_t hash = XXH3_64bits_withSeed(&key_seconds, sizeof key_seconds, owner) | uint64_t{1} << 63;
  return (hash & ~kModelBits) | (model_fingerprint & kModelBits);
}

}  // namespace

uint64_t old_key_of(const Request& request, bool dated) {
  // Each of those releases ended a presentation with the key's time.
  const ByteView saved(reinterpret_cast<const uint8_t*>(request.presentation.data()),
                       request.presentation.size());
  int64_t seconds = 0;
  const bool known = saved.size() >= sizeof seconds && wire::decode(saved.last(sizeof seconds), seconds) &&
                     (dated || seconds != 0);
  return old_key(request.owner, known ? seconds : kAnyTime, request.model_fingerprint);
}

uint64_t any_old_key_of(OwnerId owner, uint64_t model_fingerprint) {
  return old_key(owner, kAnyTime, model_fingerprint);
}

bool OldKeys::may_have_other_model(OwnerId owner, int64_t key_seconds, uint64_t model_fingerprint) const {
  for (const int64_t seconds : {key_seconds, kAnyTime}) {
    const uint64_t same_model = old_key(owner, seconds, model_fingerprint);
    const auto end = counts_.upper_bound(same_model | kModelBits);
    for (auto next = counts_.lower_bound(same_model & ~kModelBits); next != end; ++next) {
      if (next->first != same_model) return true;
    }
  }
  return false;
}

}  // namespace moehub
