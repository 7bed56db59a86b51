#pragma once

// The keys and values of the stream store; docs/internals/store.md lists them, and says how to add to them.

#include <cstdint>
#include <cstring>
#include <string>

#include "base/tagged.h"
#include "protocol/records.h"
#include "streams/records/record.h"
#include "streams/replication/group.h"
#include "streams/store/formats.h"
#include "streams/store/store.h"

namespace moehub {

// The first byte of a key. A start reads all but the last two kinds, in this order. The letters from 'o' to
// 'u', less 'p', are free; the rest were those of earlier formats.
enum class KeyKind : char {
  kSalvaged = Store::kSalvagedKey[0],
  kVersion = 'a',
  kHeader = 'f',
  kOldRetention = 'g',
  kErased = 'h',      // + id, and for some causes the owner and the cause
  kEnded = 'i',       // + id
  kLog = 'j',         // + slot
  kUnfinished = 'k',  // + id: RecordProgress, less what the log adds
  kLedger = 'm',      // + the row's key
  kPledge = 'n',      // + id
  kFinished = 'v',    // + id: RecordProgress
  kOrigin = 'w',      // + id
};

constexpr const char* kEndOfKeys = "z";

struct StoredHeader {
  Standing standing;
  uint64_t log_position = 0;
};

// This member's word that it lacked a record, on which a denial may rest that it has never seen.
struct SavedPledge {
  StreamId id;
  Micros before_wall = 0;  // these two are as in Erasure
  Micros lapses_wall = 0;
};

struct SavedPrefix {
  StreamId id;
  uint32_t count = 0;
  uint32_t hash = 0;  // of that many tokens
};

// Every token is written in one of these. More about a run would be another field of LogEntry.
template <>
inline constexpr bool tagged::kIsFlat<RunsOfTokens> = true;

struct LogEntry {
  uint64_t position = 0;
  std::vector<SavedPrefix> saved;  // those that were in doubt
  RunsOfTokens runs;
  // Unfinished records that this commit changed otherwise. Earlier slots add nothing to them, and may be of
  // another stream or version with the same id.
  std::vector<StreamId> rewritten;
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
  std::vector<StreamId> sources;  // as in Request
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

Store::Entry entry_of(std::string key, const auto& value) { return {std::move(key), tagged::encode(value)}; }

bool decode_entry(const Store::Entry& entry, auto& value) {
  return entry.value && tagged::decode(*entry.value, value);
}

// Four bytes in every format, so that any release can refuse a later one.
Store::Entry version_entry(uint32_t format = kFirstFormat);
std::optional<uint32_t> version_in(const Store::Entry& entry);

}  // namespace moehub
