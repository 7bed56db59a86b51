#pragma once

// Between a coordinator's API lanes, which know the owners' names, and its control lane.

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/request.h"
#include "protocol/actor.h"

namespace moehub {

// Places in stored rows, so add new ones at the end.
enum UsageCounter : uint8_t {
  kRequests,
  kPromptTokens,
  kCompletionTokens,
  kRefusedTokens,  // of both kinds, in lists that were refused; the other counters leave those out
  kCachedTokens,   // of the prompt tokens
  kUsageCounters,
};

using UsageCounts = std::array<uint64_t, kUsageCounters>;

struct OwnersUsage {
  OwnerId owner = 0;
  std::string name;  // empty if it is unknown
  UsageCounts counts{};
};

// A group's last counts, by the keys' names alone. Its number can be used again, but with another start.
struct RemovedGroup {
  GroupId group = 0;
  Micros since_wall = 0;
  std::vector<OwnersUsage> owners;
};

// The part of a group's counts that is from before its number was removed from the cluster.
struct CountsBeforeRemoval {
  Micros removed_wall = 0;
  std::vector<OwnersUsage> owners;  // without names
};

// Of one group. No later reading, at any member, has a lower count.
struct UsageReading {
  Micros since_wall = 0;
  std::vector<OwnersUsage> owners;
  std::vector<RemovedGroup> removed;                 // which the counts above leave out
  std::vector<CountsBeforeRemoval> before_removals;  // earliest first
};

struct GroupsRemoved {
  static constexpr MessageKind kKind = 0x0534;
  std::vector<RemovedGroup> groups;
};

struct UsageQuery {
  static constexpr MessageKind kKind = 0x0532;
  bool hurried = false;  // this coordinator's last reading will do if a new one is slow to come
};

struct UsageAnswer {
  static constexpr MessageKind kKind = 0x0533;
  bool hurried = false;
  std::optional<UsageReading> reading;
};

// So that its usage keeps the name after the keys file has lost it.
struct OwnerNamed {
  static constexpr MessageKind kKind = 0x0530;
  OwnerId owner = 0;
  std::string name;
};

// For the log, from the one coordinator that brought the ending about.
struct Finished {
  static constexpr MessageKind kKind = 0x0531;
  StreamId id;
  OwnerId owner = 0;
  Finish finish = Finish::kNone;
  uint32_t prompt_tokens = 0;
  uint32_t completion_tokens = 0;
  Micros took = 0;  // since it was saved
  uint32_t cached_tokens = 0;
  bool flex = false;
  std::string callers_id;
  Micros queued_for = 0;
  std::optional<Micros> prompt_took;  // unknown if it came to this coordinator with tokens
  Micros longest_gap = 0;
};

}  // namespace moehub
