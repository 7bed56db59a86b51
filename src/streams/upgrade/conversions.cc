#include "streams/upgrade/conversions.h"

#include <nlohmann/json.hpp>

#include "base/check.h"
#include "streams/records/old_keys.h"
#include "streams/upgrade/old_values.h"

template <>
constexpr bool moehub::tagged::kIsFlat<moehub::old::Runs> = true;

namespace moehub::old {
namespace {

constexpr moehub::KeyMark kUnknownKey{.epoch = moehub::KeyMark::kUnknownEpoch};

// Today's structs begin with the fields that format 4 had.
template <typename Today>
Today as(const auto& old) {
  Today today;
  MOEHUB_CHECK(tagged::decode(tagged::encode(old), today));
  return today;
}

template <typename Today, typename Old>
std::optional<Today> convert(ByteView bytes) {
  Old old{};
  if (!wire::decode(bytes, old)) return std::nullopt;
  return as<Today>(old);
}

std::optional<Origin2> origin_of_format_1(ByteView bytes) {
  Origin1 old{};
  if (!wire::decode(bytes, old)) return std::nullopt;
  Generation generation{std::move(old.prompt), old.sampling, old.max_tokens, old.ignore_eos, {}, old.stop};
  return Origin2{{std::move(generation), old.owner, old.model_fingerprint, old.background, old.presentation,
                  old.created_wall, old.deadline_wall, kNever},
                 old.boots,
                 old.keyed};
}

std::optional<RecordOrigin> origin_as_stored(ByteView bytes, const AskRetention& retention) {
  ByteView rest = bytes;
  uint32_t mark = 0;
  if (!wire::decode_prefix(rest, mark)) return std::nullopt;
  if (mark == kMarkOfOrigin) return convert<RecordOrigin, Origin>(rest);
  std::optional<RecordOrigin> origin;
  if (mark == kMarkOfOrigin2) {
    origin = convert<RecordOrigin, Origin2>(rest);
  } else if (const std::optional<Origin2> oldest = origin_of_format_1(bytes)) {
    origin = as<RecordOrigin>(*oldest);
  }
  if (!origin) return std::nullopt;
  origin->retention = std::min(retention(), origin->request.retention);
  origin->key = kUnknownKey;
  if (origin->keyed) origin->key.old_key = old_key_of(origin->request, /*dated=*/mark == kMarkOfOrigin2);
  return origin;
}

// A Response repeats its `previous_response_id`, which is all that those formats kept of its sources.
std::optional<StreamId> previous_response_in(const std::string& presentation) {
  constexpr size_t kIdDigits = 32;
  ByteView saved(reinterpret_cast<const uint8_t*>(presentation.data()), presentation.size());
  Presentation old{};
  if (!wire::decode_prefix(saved, old)) return std::nullopt;
  const auto echoed = nlohmann::json::parse(old.echoed, nullptr, false);
  const auto previous = echoed.find("previous_response_id");
  if (previous == echoed.end() || !previous->is_string()) return std::nullopt;
  const std::string_view id = previous->get_ref<const std::string&>();
  return StreamId::parse(id.substr(id.size() - std::min(id.size(), kIdDigits)));
}

// True if `bytes` were empty, or have given each of the values.
bool take_if_there(ByteView& bytes, auto&... values) {
  return bytes.empty() || (wire::decode_prefix(bytes, values) && ...);
}

std::optional<EndedEntry> ended_of_format_3_or_4(ByteView bytes, EndedEntry entry) {
  Ended old{};
  if (!wire::decode_prefix(bytes, old) || !take_if_there(bytes, entry.retention_to_time) || !bytes.empty())
    return std::nullopt;
  entry.created_wall = old.created_wall;
  entry.expires_wall = old.expires_wall;
  entry.last_expiry_wall = old.last_expiry_wall;
  entry.length = old.length;
  entry.reason = static_cast<Finish>(old.reason);
  entry.owner = old.owner;
  entry.key = as<moehub::KeyMark>(old.key);
  return entry;
}

}  // namespace

std::optional<StoredHeader> header_in(ByteView bytes, uint64_t place) {
  std::optional<StoredHeader> header = convert<StoredHeader, Header>(bytes);
  if (header && !header->standing.provenance) header->standing.provenance = moehub::Provenance{place};
  return header;
}

std::optional<OldRetention> retention_in(ByteView bytes) { return convert<OldRetention, Retention>(bytes); }

std::optional<moehub::LogEntry> log_entry_in(ByteView bytes) {
  return convert<moehub::LogEntry, LogEntry>(bytes);
}

std::optional<RecordProgress> progress_in(ByteView bytes) { return convert<RecordProgress, Progress>(bytes); }

std::optional<RecordOrigin> origin_in(ByteView bytes, const AskRetention& retention) {
  std::optional<RecordOrigin> origin = origin_as_stored(bytes, retention);
  if (!origin) return std::nullopt;
  if (const std::optional<StreamId> previous = previous_response_in(origin->request.presentation))
    origin->request.sources = {*previous};
  return origin;
}

std::optional<EndedEntry> ended_in(ByteView bytes, EndedEntry of_body, const AskRetention& retention) {
  if (std::optional<EndedEntry> later = ended_of_format_3_or_4(bytes, of_body)) return later;
  EndedEntry entry = std::move(of_body);
  Ended1 old{};
  entry.key = {.epoch = kUnknownKey.epoch, .old_key = entry.key.old_key};
  if (!wire::decode_prefix(bytes, old) || !take_if_there(bytes, entry.owner) ||
      !take_if_there(bytes, entry.created_wall, entry.key.old_key) || !bytes.empty())
    return std::nullopt;
  entry.expires_wall = later_by(old.ended_wall, retention());
  entry.last_expiry_wall = later_by(std::max(old.ended_wall, old.deadline_wall), retention());
  entry.length = old.length;
  // The reason matters only if the ending cut the answer short.
  entry.reason = old.ended_wall < old.deadline_wall ? Finish::kCancelled : Finish::kDeadline;
  if (old.tombstone) entry.reason = Finish::kNone;
  return entry;
}

std::optional<moehub::Erasure> erasure_in(ByteView bytes, const AskRetention& retention) {
  if (auto later = convert<moehub::Erasure, Erasure>(bytes)) {
    // An owner's had its cut-off where the others have the end of their life.
    const bool is_owners = later->cause == moehub::Erasure::Cause::kOwnerErased;
    return is_owners ? moehub::Erasure::of_owner(later->owner, later->lapses_wall) : *later;
  }
  Erasure2 old{};
  moehub::KeyMark key = kUnknownKey;
  if (!wire::decode_prefix(bytes, old) || !take_if_there(bytes, key.old_key) || !bytes.empty())
    return std::nullopt;
  return moehub::Erasure{.id = as<StreamId>(old.id),
                         .owner = old.owner,
                         .lapses_wall = later_by(old.wall, retention()),
                         .key = key};
}

}  // namespace moehub::old
