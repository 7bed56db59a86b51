#pragma once

// The keys and values of the stream store; docs/records.md lists them.

#include <cstdint>
#include <cstring>
#include <string>

#include "protocol/records.h"
#include "streams/group.h"
#include "streams/store.h"

namespace moehub {

// Raise it with any change to a released key or value, Request included, and go on reading the older form.
constexpr uint32_t kStoreVersion = 2;

// The first byte of a key. A start reads all but the last two kinds, in this order.
enum class KeyKind : char {
  kSalvaged = Store::kSalvagedKey[0],
  kVersion = 'a',
  kHeader = 'b',
  kErased = 'd',      // + id
  kEnded = 'e',       // + id
  kLog = 'l',         // + slot
  kUnfinished = 'p',  // + id: RecordProgress, less what the log adds
  kFinished = 'x',    // + id: RecordProgress
  kOrigin = 'y',      // + id
};

constexpr const char* kEndOfKeys = "z";

struct StoredHeader {
  Standing standing;
  uint64_t log_position = 0;
};

struct LogEntry {
  uint64_t position = 0;
  TokenRuns runs;
};

// All that stays in memory of a finished record.
struct EndedEntry {
  Micros ended_wall = 0;
  Micros deadline_wall = 0;
  uint32_t length = 0;
  bool tombstone = false;  // expired, and kept only to stop an unfinished copy from coming back
  OwnerId owner = 0;
};

inline std::string key_of(KeyKind kind) { return {static_cast<char>(kind)}; }

template <typename Suffix>
std::string key_of(KeyKind kind, const Suffix& suffix) {
  return key_of(kind).append(reinterpret_cast<const char*>(&suffix), sizeof suffix);
}

inline std::optional<StreamId> id_in(const std::string& key) {
  StreamId id;
  if (key.size() != 1 + sizeof id) return std::nullopt;
  std::memcpy(static_cast<void*>(&id), key.data() + 1, sizeof id);
  return id;
}

template <typename Value>
Store::Entry entry_of(std::string key, const Value& value) {
  Store::Entry entry{std::move(key), Bytes{}};
  wire::encode(value, *entry.value);
  return entry;
}

template <typename Value>
bool decode_entry(const Store::Entry& entry, Value& value) {
  return entry.value && wire::decode(*entry.value, value);
}

// An origin is never rewritten for an upgrade, so each says which format it has.
Store::Entry entry_of(std::string key, const RecordOrigin& origin);
bool decode_entry(const Store::Entry& entry, RecordOrigin& origin);
// One of format 1 has no owner.
bool decode_entry(const Store::Entry& entry, EndedEntry& ended);

}  // namespace moehub
