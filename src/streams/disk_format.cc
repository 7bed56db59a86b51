#include "streams/disk_format.h"

#include "streams/old_keys.h"

namespace moehub {
namespace {

// Where format 1 has the length of a prompt, which is never one of these.
constexpr uint32_t kOriginMarkOfFormat2 = UINT32_MAX;
constexpr uint32_t kOriginMark = UINT32_MAX - 1;

constexpr KeyMark kUnknownKey{.epoch = KeyMark::kUnknownEpoch};

struct EndedOfFormat3 {
  Micros created_wall = 0;
  Micros expires_wall = 0;
  Micros last_expiry_wall = 0;
  uint32_t length = 0;
  Finish reason = Finish::kNone;
  OwnerId owner = 0;
  KeyMark key;
};

struct OriginOfFormat2 {
  Request request;
  std::vector<uint64_t> boots;
  bool keyed = false;
};

// In these two, the cluster's retention counted from the first time.
struct EndedOfFormat1 {
  Micros ended_wall = 0;
  Micros deadline_wall = 0;
  uint32_t length = 0;
  bool tombstone = false;
};

struct ErasureOfFormat2 {
  StreamId id;
  OwnerId owner = 0;
  Micros wall = 0;
};

struct OriginOfFormat1 {
  std::vector<Token> prompt;
  uint64_t seed = 0;
  uint32_t temperature = 0;
  uint32_t top_p = 0;
  uint32_t top_k = 0;
  uint32_t max_tokens = 0;
  bool ignore_eos = false;
  std::vector<std::string> stop;
  OwnerId owner = 0;
  uint64_t model_fingerprint = 0;
  bool background = false;
  std::string presentation;
  Micros created_wall = 0;
  Micros deadline_wall = 0;
  std::vector<uint64_t> boots;
  bool keyed = false;
};

OriginOfFormat2 upgraded(OriginOfFormat1 old) {
  const Sampling sampling{
      .seed = old.seed, .temperature = old.temperature, .top_p = old.top_p, .top_k = old.top_k};
  return {.request = {.generation = {.prompt = std::move(old.prompt),
                                     .sampling = sampling,
                                     .max_tokens = old.max_tokens,
                                     .ignore_eos = old.ignore_eos,
                                     .stop = std::move(old.stop)},
                      .owner = old.owner,
                      .model_fingerprint = old.model_fingerprint,
                      .background = old.background,
                      .presentation = std::move(old.presentation),
                      .created_wall = old.created_wall,
                      .deadline_wall = old.deadline_wall},
          .boots = std::move(old.boots),
          .keyed = old.keyed};
}

}  // namespace

EndedEntry ended_entry_of(const RecordOrigin& origin, const RecordProgress& progress) {
  return {.created_wall = origin.request.created_wall,
          .expires_wall = expiry_of(origin, progress),
          .last_expiry_wall = last_expiry_of(origin, progress),
          .length = static_cast<uint32_t>(progress.tokens.size()),
          .reason = progress.ending,
          .owner = origin.request.owner,
          .key = origin.key};
}

Erasure erasure_from(const StreamId& id, const EndedEntry& entry, Erasure::Cause cause, Micros margin) {
  Erasure erasure{id, entry.owner, later_by(entry.last_expiry_wall, margin), cause, entry.key};
  if (cause != Erasure::Cause::kExpired) return erasure;
  erasure.expired_wall = entry.expires_wall;
  erasure.had_ended = entry.reason != Finish::kNone;
  // Those versions let a key begin a second stream as soon as its first had expired. So do members that took
  // an unfinished copy for a stray.
  if (is_of_old_format(entry.key) || !erasure.had_ended) erasure.before_wall = entry.expires_wall;
  return erasure;
}

std::string key_of(const Erasure& erasure) {
  std::string key = key_of(KeyKind::kErased, erasure.id);
  if (erasure.cause <= Erasure::Cause::kExpired) return key;
  key.append(reinterpret_cast<const char*>(&erasure.owner), sizeof erasure.owner);
  return key + static_cast<char>(erasure.cause);
}

Store::Entry entry_of(std::string key, const RecordOrigin& origin) {
  Store::Entry entry{std::move(key), Bytes{}};
  wire::encode(kOriginMark, *entry.value);
  wire::encode(origin, *entry.value);
  return entry;
}

bool decode_entry(const Store::Entry& entry, RecordOrigin& origin, Micros old_retention) {
  if (!entry.value) return false;
  ByteView rest = *entry.value;
  uint32_t mark = 0;
  if (!wire::decode_prefix(rest, mark)) return false;
  if (mark == kOriginMark) return wire::decode(rest, origin);
  OriginOfFormat2 old;
  if (mark != kOriginMarkOfFormat2) {
    OriginOfFormat1 oldest;
    if (!wire::decode(*entry.value, oldest)) return false;
    old = upgraded(std::move(oldest));
  } else if (!wire::decode(rest, old)) {
    return false;
  }
  const Micros retention = std::min(old_retention, old.request.retention);
  KeyMark key = kUnknownKey;
  if (old.keyed) key.old_key = old_key_of(old.request, /*dated=*/mark == kOriginMarkOfFormat2);
  origin = {std::move(old.request), std::move(old.boots), old.keyed, retention, key};
  return true;
}

bool decode_entry(const Store::Entry& entry, EndedEntry& ended, Micros old_retention) {
  if (decode_entry(entry, ended)) return true;
  if (EndedOfFormat3 old; decode_entry(entry, old)) {
    ended = {old.created_wall, old.expires_wall, old.last_expiry_wall, old.length, old.reason,
             old.owner,        old.key};
    return true;
  }
  if (!entry.value) return false;
  ByteView rest = *entry.value;
  EndedOfFormat1 old;
  if (!wire::decode_prefix(rest, old)) return false;
  // Format 2 has the owner, and an upgrade adds all three.
  OwnerId owner = 0;
  Micros created_wall = 0;
  KeyMark key = kUnknownKey;
  if (!rest.empty() && !wire::decode_prefix(rest, owner)) return false;
  if (!rest.empty() && !(wire::decode_prefix(rest, created_wall) && wire::decode(rest, key.old_key)))
    return false;
  // The reason matters only if the ending cut the answer short.
  const Finish reason = old.ended_wall < old.deadline_wall ? Finish::kCancelled : Finish::kDeadline;
  ended = {.created_wall = created_wall,
           .expires_wall = later_by(old.ended_wall, old_retention),
           .last_expiry_wall = later_by(std::max(old.ended_wall, old.deadline_wall), old_retention),
           .length = old.length,
           .reason = old.tombstone ? Finish::kNone : reason,
           .owner = owner,
           .key = key};
  return true;
}

std::optional<Bytes> with_origin_noted(ByteView ended, const RecordOrigin& origin) {
  EndedOfFormat1 old;
  if (!wire::decode_prefix(ended, old) || ended.size() > sizeof(OwnerId)) return std::nullopt;
  Bytes noted;
  wire::encode(old, noted);
  wire::encode(origin.request.owner, noted);
  wire::encode(origin.request.created_wall, noted);
  wire::encode(origin.key.old_key, noted);
  return noted;
}

bool decode_entry(const Store::Entry& entry, Erasure& erasure, Micros old_retention) {
  if (decode_entry(entry, erasure)) return true;
  if (!entry.value) return false;
  ByteView rest = *entry.value;
  ErasureOfFormat2 old;
  KeyMark key = kUnknownKey;
  // An upgrade adds the old key.
  if (!wire::decode_prefix(rest, old) || (!rest.empty() && !wire::decode(rest, key.old_key))) return false;
  erasure = {old.id, old.owner, later_by(old.wall, old_retention), Erasure::Cause::kErased, key};
  return true;
}

}  // namespace moehub
