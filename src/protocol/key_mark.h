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
  // Of the owner, the key and the choice. One stream at a time has it. 0 if 0.13.1 or earlier wrote this.
  uint64_t key_hash = 0;
  uint64_t unsalted_digest = 0;  // as `digest`, but without the body's cache_salt; 0 if unknown

  bool operator==(const KeyMark&) const = default;

  // Takes what it lacks from another copy's mark. False if that is nothing.
  bool complete_from(const KeyMark& other) {
    const KeyMark before = *this;
    if (digest == 0 && other.digest != 0) *this = other;
    if (key_hash == 0) key_hash = other.key_hash;
    if (unsalted_digest == 0) unsalted_digest = other.unsalted_digest;
    return *this != before;
  }
};

// What a group holds of such streams, so that others know whether a retry must look there.
struct KeysHeld {
  uint32_t epoch = 0;       // 0 if there are none, and kUnknownEpoch if they differ
  bool any_digest = false;  // or old key

  bool operator==(const KeysHeld&) const = default;
};

}  // namespace moehub
