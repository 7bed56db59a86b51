#pragma once

#include <compare>
#include <cstdint>
#include <functional>

#include <xxhash.h>

#include "base/request_identity.h"

namespace moehub {

// Names a stream's rows, wherever they are kept. Its id alone would not do: an Idempotency-Key that is used
// again on another day gives the same id to a prompt with another date.
struct CacheName {
  StreamId stream;
  uint64_t generation_hash = 0;

  // Only one owner's streams can share an id, so the hash need not resist an attacker.
  static CacheName of(const StreamId& stream, const Generation& generation) {
    Bytes bytes;
    append_identity(generation, bytes);
    return {stream, XXH3_64bits(bytes.data(), bytes.size())};
  }
  auto operator<=>(const CacheName&) const = default;
};

}  // namespace moehub

template <>
struct std::hash<moehub::CacheName> {
  size_t operator()(const moehub::CacheName& name) const noexcept {
    return std::hash<moehub::StreamId>()(name.stream);
  }
};
