#pragma once

// Before a request with an Idempotency-Key is saved, the search for that key's stream. Another body, model,
// version or list of groups may have given that another id.

#include <optional>
#include <vector>

#include "protocol/key_mark.h"
#include "protocol/reading.h"
#include "protocol/time_limits.h"

namespace moehub {

// A request is dated no later than this after its search began, so that it cannot outlast its claim.
constexpr Micros kSearchLife = 2 * kHoldTime;

// What a retry can tell of a stream that an earlier release saved without today's key mark.
struct UnmarkedClues {
  std::vector<StreamId> ids;  // that those releases may have given it under this model
  int64_t key_seconds = 0;    // the time in the key, or 0
  uint64_t model_fingerprint = 0;
  uint64_t digest_without_model = 0;  // with which 0.8.0 to 0.10.0 would have marked it
};

struct KeyQuery {
  OwnerId owner = 0;
  StreamId id;  // the one that it would get now, in the group that is asked
  uint64_t digest = 0;
  UnmarkedClues unmarked;
  uint32_t epoch = 0;           // as in KeyMark
  std::vector<GroupId> groups;  // all that are asked before it is saved, which is in the first
  uint64_t claimant = 0;        // drawn for each time that an attempt claims the key
  bool withdraws = false;       // that claim has led to no save
  uint64_t key_hash = 0;        // these two are as in KeyMark
  uint64_t unsalted_digest = 0;

  GroupId target() const { return groups.empty() ? id.group() : groups.front(); }
};

// From an API lane to a control lane. Answered by KeyedFound or Refused.
struct FindKeyed {
  static constexpr MessageKind kKind = 0x0440;
  ReaderId reader = 0;
  KeyQuery query;
};

// The stream may have been erased, or have expired.
struct KeyedFound {
  static constexpr MessageKind kKind = 0x0441;
  ReaderId reader = 0;
  std::optional<StreamId> id;
  bool may_be_unmarked = false;  // it may have a stream of another model, which nothing can identify
  // Somebody who places keys otherwise has just searched here, perhaps sooner than gossip could tell of that.
  bool epochs_differ = false;
  bool has_rival = false;             // one who gives this key another id searched first, and may yet save it
  std::vector<GroupId> other_groups;  // in which those who searched here under other epochs were to save
  // Another body's stream, under whose id this one was sent before. It counts if no group has one of its own.
  std::optional<StreamId> joined;
  bool is_taken = false;  // by another request's stream
};

// These pass between a group's members, as the messages in protocol/records.h do.
struct AskForKey {
  static constexpr MessageKind kKind = 0x0340;
  uint64_t search = 0;
  KeyQuery query;
};

// Only from a member that cannot have forgotten such a stream.
struct KeyAnswer {
  static constexpr MessageKind kKind = 0x0341;
  uint64_t search = 0;
  std::optional<StreamId> id;
  bool may_be_unmarked = false;
  bool epochs_differ = false;
  bool has_rival = false;
  std::vector<GroupId> other_groups;
  std::optional<StreamId> joined;
  bool is_taken = false;
};

// The right to save a key's stream under this id.
struct KeyClaim {
  uint64_t digest = 0;
  StreamId id;
  uint64_t claimant = 0;
  uint64_t key_hash = 0;

  auto operator<=>(const KeyClaim&) const = default;
};

// A group that was to be given a key under this epoch. It is stored in the flat encoding.
struct KeyTarget {
  GroupId group = 0;
  uint32_t epoch = 0;

  auto operator<=>(const KeyTarget&) const = default;
};

template <typename Fact>
struct Lapsing {
  Fact fact;
  Micros time_left = 0;
};

// To a member that has started or returned.
struct KeyClaimsHeld {
  static constexpr MessageKind kKind = 0x0342;
  std::vector<Lapsing<KeyClaim>> claims;
  // 0.13.1 sends a second field, whose place no other may take.
};

}  // namespace moehub
