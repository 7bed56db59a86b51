#pragma once

#include <cstdint>

namespace moehub {

// What a stream keeps of its Idempotency-Key, for as long as anything of it is kept. Its id is a hash of the
// parsed request, which another model or version makes differently, so a retry looks for this as well.
struct KeyMark {
  // The epoch of what was stored before there were marks. It may or may not have had a key.
  static constexpr uint32_t kUnknownEpoch = 1;

  uint64_t digest = 0;   // of the owner, the key and the body; 0 without a key
  uint32_t epoch = 0;    // stands for all else that chose its id and group; 0 without a key
  uint64_t old_key = 0;  // with kUnknownEpoch, the little that is known of its key, if it may have had one

  bool operator==(const KeyMark&) const = default;
};

// What a group holds of such streams, so that others know whether a retry must look there.
struct KeysHeld {
  uint32_t epoch = 0;       // 0 if there are none, and kUnknownEpoch if they differ
  bool any_digest = false;  // or old key

  bool operator==(const KeysHeld&) const = default;
};

}  // namespace moehub
