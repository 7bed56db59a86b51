#pragma once

// The keys and values of the stream store; docs/records.md lists them.

#include <cstdint>
#include <cstring>
#include <string>

#include "protocol/records.h"
#include "streams/group.h"
#include "streams/record.h"
#include "streams/store.h"

namespace moehub {

// Raise it with any change to a released key or value, Request included, and go on reading the older form.
constexpr uint32_t kStoreVersion = 4;
constexpr uint32_t kFirstVersionWithLifetimes = 3;

// The first byte of a key. A start reads all but the last two kinds, in this order.
enum class KeyKind : char {
  kSalvaged = Store::kSalvagedKey[0],
  kVersion = 'a',
  kHeader = 'b',
  kOldRetention = 'c',
  kErased = 'd',      // + id, and for some causes the owner and the cause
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

struct SavedPrefix {
  StreamId id;
  uint32_t count = 0;
  uint32_t hash = 0;  // of that many tokens
};

struct LogEntry {
  uint64_t position = 0;
  wire::Added<std::vector<SavedPrefix>> saved;  // those that were in doubt
  RunsOfTokens runs;
};

// All that stays in memory of a finished record.
struct EndedEntry {
  Micros created_wall = 0;
  Micros expires_wall = 0;      // this counts, since an older format has another time in RecordProgress
  Micros last_expiry_wall = 0;  // of any copy
  uint32_t length = 0;
  Finish reason = Finish::kNone;
  OwnerId owner = 0;
  KeyMark key;
  // The record's retention if this member dated the ending while the time was unknown, and otherwise 0.
  Micros retention_to_time = 0;
};

EndedEntry ended_entry_of(const RecordOrigin& origin, const RecordProgress& progress);

// It outlasts every copy by `margin`.
Erasure erasure_from(const StreamId& id, const EndedEntry& entry, Erasure::Cause cause, Micros margin);

inline bool is_of_old_format(const KeyMark& key) { return key.epoch == KeyMark::kUnknownEpoch; }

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

std::string key_of(const Erasure& erasure);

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

// An upgrade converts none of these, so each shows which format it has. `old_retention` is as in
// OldRetention.
Store::Entry entry_of(std::string key, const RecordOrigin& origin);
bool decode_entry(const Store::Entry& entry, RecordOrigin& origin, Micros old_retention);
// A tombstone of an older format is read as an entry with no reason.
bool decode_entry(const Store::Entry& entry, EndedEntry& ended, Micros old_retention);
// An entry of an older format, with what only its origin has. Empty if nothing is missing.
std::optional<Bytes> with_origin_noted(ByteView ended, const RecordOrigin& origin);
bool decode_entry(const Store::Entry& entry, Erasure& erasure, Micros old_retention);

}  // namespace moehub
