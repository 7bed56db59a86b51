#pragma once

// What the coordinators of one group tell each other about themselves; docs/internals/records.md explains it.

#include <cstdint>
#include <optional>
#include <vector>

#include "protocol/records.h"

namespace moehub {

// The group that wrote a data folder before the coordinators' names changed.
struct FormerGroup {
  std::vector<NodeId> members;
  NodeId self = 0;
  bool intact = false;  // the folder has all that this member saved there
  bool awaited = true;  // too few of that group's folders have been seen, so this one is not used yet
};

// The bounds that a majority's clocks put on the time, as offsets from another clock.
struct AgreedTime {
  Micros reached = 0;
  Micros not_passed = 0;

  AgreedTime plus(Micros offset) const { return {reached + offset, not_passed + offset}; }
};

struct ClockReading {
  Micros wall = 0;
  std::optional<AgreedTime> agreed;  // the last that the sender saw, from `wall`
  Micros sent_at = 0;                // on the sender's monotonic clock
  // On the receiver's, a time before `wall` was read: its last `sent_at`, plus how long ago that arrived.
  Micros read_after = 0;
  // The receiver's monotonic clock, which outlasts a restart but no reboot, bears `agreed` out.
  bool kept_pace = false;
  Micros steady_for = kNever;             // the sender's wall clock has not been set for this long
  std::optional<Micros> answers_sent_at;  // the receiver's last `sent_at`
};

struct StoreFormats {
  uint32_t in_use = 0;
  uint32_t newest = 0;  // that the program reads

  bool reads(const StoreFormats& peer) const { return peer.in_use <= newest; }
};

// Which of the groups that have had a number wrote a store. Both are rows of its census, or 0.
struct Tenure {
  uint64_t generation = 0;
  uint64_t birth = 0;

  bool was_followed_by(const Tenure& other) const {
    return generation != 0 && other.generation > generation && other.birth != birth;
  }
};

// The greeting and the heartbeat.
struct MemberStatus {
  static constexpr MessageKind kKind = 0x0301;
  std::vector<NodeId> members;
  uint64_t boot = 0;
  uint64_t session = 0;  // for the receiver to use; replaced whenever its boot id changes
  uint64_t echo = 0;     // the session that the receiver last gave
  bool hears_you = false;
  uint64_t write_counter = 0;  // 0 until the receiver has said what it remembers
  uint64_t your_write_counter = 0;
  bool disk_intact = false;  // false until then too
  ClockReading clock;
  bool can_write = false;
  bool disk_low = false;
  std::vector<uint32_t> lost_versions;
  // Each member's boot when an operator gave up what only the lost ones hold; empty if nobody has.
  std::vector<uint64_t> loss_accepted_by;
  std::optional<FormerGroup> former;
  ChangeCursor head;
  std::optional<OldRetention> old_retention;
  Micros life = 0;  // the longest deadline plus the retention that it gives new records
  StoreFormats formats;
  bool disk_seems_intact = false;  // whether or not the receiver has said what it remembers
  bool restored = false;           // so it will tell of no record until it has merged its peers'
  Tenure tenure;
  bool unregistered = false;                   // as in Registration, so it takes no part yet
  std::optional<uint64_t> your_saved_counter;  // what the sender's disk has of `your_write_counter`
};

// A worker vouches that a member was current for this long. A start that nobody can note waits as long.
constexpr Micros kWitnessLease = 15 * kSecond;

// From a worker, the highest that the receiver has told it. From a member, its own.
struct WriteCounter {
  static constexpr MessageKind kKind = 0x0370;
  uint64_t counter = 0;
  bool current = false;   // the member is; from a worker, it has said so within kWitnessLease
  bool left_out = false;  // from a worker: the group has been current without the receiver among its members
  bool wants_answer = false;
  std::optional<Micros> sent_at;  // on the worker's monotonic clock; a member repeats the last
};

}  // namespace moehub
