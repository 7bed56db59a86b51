#pragma once

// What the cluster knows of keys beyond any one keys file, and how it spreads. The reasons are in
// journal/keys-as-cluster-state.md.

#include <compare>
#include <cstdint>
#include <optional>
#include <vector>

#include "protocol/actor.h"

namespace moehub {

// A node serves users only on facts that were complete at most this long before their request came. So a fact
// that a majority of every group has saved holds everywhere this much later.
constexpr Micros kKeyLease = 2 * kSecond;

// Stored, so a number keeps its meaning. A key is known by the first 64 bits of its hash.
enum class KeyTopic : uint8_t {
  kRevoked = 0,
  // Of a key. The stamp is the time of the command, and for a role the value is 1 if the key lacks it.
  kAdmin = 1,
  kMonitor = 2,
  kMaxStreams = 3,
  kRequestsPerMinute = 4,
  // Of an owner: the first key that had its name, or 0 if that is unknown. Earlier sightings stamp higher.
  kFirstKey = 5,
  // Of a coordinator. The stamp is odd while it may lack facts that other disks have.
  kDoubt = 6,
  // Of a key, like its limits. A team is known by the hash of its name.
  kFlexOnly = 7,
  kTeam = 8,
};

// Of two facts on one topic and subject the greater wins, so they merge in any order and without a vote.
struct KeyFact {
  KeyTopic topic = KeyTopic::kRevoked;
  uint64_t subject = 0;
  uint64_t stamp = 0;
  uint64_t value = 0;

  auto operator<=>(const KeyFact&) const = default;
};

// How far a coordinator can speak for its group, in rising order.
enum class KeyMemory : uint8_t {
  kNone,       // it is starting
  kBehind,     // its disk is an old copy, salvaged or wiped
  kNew,        // its disk is empty, and no peer remembers another
  kOwnGroups,  // it has since had all that its group has, which may be new or restored
  kIntact,     // it has every fact that it ever saved
};

// What a coordinator has last heard from a worker, by its own Clock::now(). A change that some coordinator of
// the group has not taken is confirmed only once half of the workers have had an alarm. So one that hears
// more than half stay quiet has missed nothing.
struct WorkerWord {
  Micros answered_call_of = 0;
  Micros quiet_since = kNever;  // it has neither had an alarm nor restarted
};

// From a control lane to a coordinator's.
struct AskKeyFacts {
  static constexpr MessageKind kKind = 0x0540;
  Micros asked_at = 0;
  uint64_t version = 0;  // as that coordinator last told
};

// A group that cannot vouch, and `age` ago had nothing to add to the sender's facts. With kNever, one that
// the sender still waits for.
struct ExhaustedGroup {
  GroupId group = 0;
  Micros age = 0;
};

struct KeyFactsTold {
  static constexpr MessageKind kKind = 0x0541;
  Micros asked_at = 0;
  uint64_t version = 0;
  std::vector<KeyFact> facts;  // all, or none if the asker has this version
  KeyMemory memory = KeyMemory::kNone;
  std::optional<Micros> complete_ago;  // the facts include all that were confirmed before then
  std::vector<ExhaustedGroup> exhausted;
};

// From an API lane to its control lane, for `moehub key`.
struct SaveKeyFacts {
  static constexpr MessageKind kKind = 0x0542;
  uint64_t query = 0;
  std::vector<KeyFact> facts;
  OwnerId owner = 0;
};

struct KeyFactsSaved {
  static constexpr MessageKind kKind = 0x0543;
  uint64_t query = 0;
  bool saved = false;  // on a majority of the group
  bool workers_were_alarmed = false;
  bool owner_has_had_streams = false;
};

}  // namespace moehub
