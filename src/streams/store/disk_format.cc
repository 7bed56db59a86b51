#include "streams/store/disk_format.h"

namespace moehub {

EndedEntry ended_entry_of(const RecordOrigin& origin, const RecordProgress& progress) {
  return {.created_wall = origin.request.created_wall,
          .expires_wall = expiry_of(origin, progress),
          .last_expiry_wall = last_expiry_of(origin, progress),
          .length = static_cast<uint32_t>(progress.tokens.size()),
          .reason = progress.ending,
          .owner = origin.request.owner,
          .key = origin.key,
          .sources = origin.request.sources};
}

Erasure erasure_from(const StreamId& id, const EndedEntry& entry, Erasure::Cause cause, Micros margin) {
  Erasure erasure{id, entry.owner, later_by(entry.last_expiry_wall, margin), cause, entry.key};
  if (cause != Erasure::Cause::kExpired) {
    erasure.made_wall = later_by(entry.created_wall, 1);
    return erasure;
  }
  erasure.expired_wall = entry.expires_wall;
  erasure.had_ended = entry.reason != Finish::kNone;
  // Those versions let a key begin a second stream as soon as its first had expired. So do members that took
  // an unfinished copy for a stray.
  if (is_of_old_format(entry.key) || !erasure.had_ended) erasure.before_wall = entry.expires_wall;
  return erasure;
}

std::string key_of(const Erasure& erasure) {
  std::string key = key_of(KeyKind::kErased, erasure.id);
  if (erasure.is_of_a_record()) return key;
  key.append(reinterpret_cast<const char*>(&erasure.owner), sizeof erasure.owner);
  return key + static_cast<char>(erasure.cause);
}

Store::Entry version_entry(uint32_t format) {
  Store::Entry entry{key_of(KeyKind::kVersion), Bytes{}};
  wire::encode(format, *entry.value);
  return entry;
}

std::optional<uint32_t> version_in(const Store::Entry& entry) {
  uint32_t version = 0;
  if (!entry.value || !wire::decode(*entry.value, version)) return std::nullopt;
  return version;
}

}  // namespace moehub
