#pragma once

// Between groups, and from a control lane to its API lanes about the other groups.

#include <algorithm>
#include <cstdint>
#include <cstdlib>
#include <optional>
#include <string>
#include <vector>

#include "protocol/key_mark.h"
#include "protocol/status.h"

namespace moehub {

constexpr Micros kGossipInterval = 250 * kMillisecond;
// News crosses a hundred groups in about a second, so a group with none this fresh is cut off or down.
constexpr Micros kNewsLife = 5 * kSecond;

// A list of the groups serves requests that come this much later. No new group has a stream so soon.
constexpr Micros kCensusLease = kSecond;
constexpr const char* kGroupsUnknown = "no majority of coordinators has told this node which groups exist";

struct CoordinatorLoad {
  NodeId node = 0;
  bool serving = false;
  uint32_t streams = 0;  // with its guests, and without those that another group computes
  bool lags = false;
  bool hosts = false;  // it takes guests
  uint32_t spare_streams = 0;
};

// A group as one of its own coordinators saw it, `age` ago. Ages need no agreement between clocks.
struct GroupNews {
  GroupId group = 0;
  Micros age = kNever;
  bool serving = false;  // with its own workers
  bool full = false;     // new streams would wait for cache room or for admission
  uint32_t workers = 0;  // in service, spares included
  uint32_t speed = 0;    // the sum of theirs
  uint32_t nodes = 0;
  uint32_t nodes_up = 0;
  uint32_t min_copies = 0;
  uint32_t tokens_per_second = 0;
  std::vector<CoordinatorLoad> coordinators;
  std::optional<KeysHeld> keys;  // in a table, the last that was heard, for as long as a stream can last
  uint64_t model_fingerprint = 0;
  bool standby = false;  // it is given a new stream only if no other group computes its model
  uint32_t store_format = 0;
  uint64_t birth = 0;   // tells it from other groups that have had its number; 0 if unknown
  uint64_t tenure = 0;  // as in its ledger; 0 from 0.14.0

  // Takes all but the list of coordinators, of which it takes the loads.
  void fill_from(const GroupNews& news) {
    std::vector<CoordinatorLoad> listed = std::move(coordinators);
    for (CoordinatorLoad& one : listed) {
      const auto told = std::ranges::find(news.coordinators, one.node, &CoordinatorLoad::node);
      if (told != news.coordinators.end()) one = *told;
    }
    *this = news;
    coordinators = std::move(listed);
  }
  bool computes() const { return std::ranges::any_of(coordinators, &CoordinatorLoad::hosts); }
  bool fresh() const { return age < kNewsLife; }
  uint32_t streams() const {
    uint32_t total = 0;
    for (const CoordinatorLoad& coordinator : coordinators) total += coordinator.streams;
    return total;
  }
};

struct GroupKeys {
  GroupId group = 0;
  KeysHeld keys;
  Micros age = 0;
};

// What every group saves about every group. The higher generation wins, and within one the greater of each
// field.
struct GroupFact {
  GroupId group = 0;
  uint64_t generation = 1;  // rises when it is removed, and when its number is used again
  uint64_t birth = 0;       // of a removed one that may still be running
  Micros longest_life = 0;  // that any stream of its may have been given
  bool was_given_keys = false;
  uint32_t common_format = 0;  // of the store, which it knows that all groups once had together
  Micros removed_wall = 0;     // for the last time; 0.13.0 noted none

  bool exists() const { return generation % 2 == 1; }
};

struct Gossip {
  static constexpr MessageKind kKind = 0x0601;
  bool wants_answer = false;
  std::vector<GroupNews> groups;
  // Of silent groups too, so that a node that starts need not wait for them.
  std::vector<GroupKeys> last_keys;
  std::vector<GroupId> past_key_holders;
  uint32_t key_placement = 0;           // stands for all that decides where the sender sends a key
  Micros other_placement_age = kNever;  // since two placements were last known to be in use
  std::vector<GroupFact> census;
  Micros asked_at = 0;         // by the clock of the one who wants the answer
  Micros census_age = kNever;  // in an answer: since the sender's group vouched for its census
  Micros wall = 0;             // its group's, in an answer from one that serves
  bool lacks_asker = false;    // in an answer: the sender's file does, or no longer counts
};

// From a coordinator's main thread to its control lane: every group that has been given keys, now included.
struct PastKeyHolders {
  static constexpr MessageKind kKind = 0x0607;
  std::vector<GroupId> groups;
  bool disk_had_none = false;  // so only gossip can tell of earlier ones
};

// The round trip from this node to a coordinator.
struct Distance {
  NodeId node = 0;
  Micros round_trip_us = 0;
};

// Pushed to the API lanes four times a second. It has a row for each group of the census and of this node's
// cluster file. A row's coordinators are the file's, so a group that the file lacks has none, and cannot be
// asked.
struct GroupTable {
  static constexpr MessageKind kKind = 0x0602;
  GroupId home = 0;
  bool draining = false;  // this coordinator is
  bool gateway = false;   // this node is one, so `home` is only the group of last resort
  Micros silence_timeout = kSecond;
  Micros stall_timeout = kNever;
  std::vector<GroupId> key_holders;  // of the Idempotency-Keys' slots
  std::vector<GroupNews> groups;     // ascending
  std::vector<Distance> distances;   // those that are known, by ascending node
  // It has every group that was saved before this time, by this node's clock. 0 until a majority has been
  // read.
  Micros whole_at = kNever;
  std::vector<NodeId> unlisted_coordinators;  // of groups that run, and that this node's cluster file lacks
  uint32_t common_format = 0;                 // the census's highest
  // They have been out of the census, and may not know it. So they could show streams that were erased.
  std::vector<GroupId> unaware_groups;

  // Then none runs a release that lacks it, though one may be new or silent, and so tell of no such format.
  bool all_have_reached(uint32_t format) const { return std::max(common_format, lowest_format()) >= format; }
  uint32_t lowest_format() const {
    return groups.empty() ? 0 : std::ranges::min_element(groups, {}, &GroupNews::store_format)->store_format;
  }
  // Then this node may not know every model either.
  bool lacks_a_group() const {
    return std::ranges::any_of(groups, [](const GroupNews& row) { return row.coordinators.empty(); });
  }
  // Whether a request that came at that time may take it that there is no other group.
  bool is_whole_for(Micros came_at) const { return whole_at != 0 && whole_at >= came_at - kCensusLease; }
  // Null if it has no row.
  const GroupNews* find(GroupId group) const {
    const auto row = std::ranges::lower_bound(groups, group, {}, &GroupNews::group);
    return row != groups.end() && row->group == group ? &*row : nullptr;
  }
  // 0 if unknown.
  Micros round_trip_to(NodeId coordinator) const {
    const auto found = std::ranges::lower_bound(distances, coordinator, {}, &Distance::node);
    return found != distances.end() && found->node == coordinator ? found->round_trip_us : 0;
  }
};

// From an API lane to a control lane of another node.
struct AreYouThere {
  static constexpr MessageKind kKind = 0x0603;
  Micros asked_at = 0;
};

struct StillHere {
  static constexpr MessageKind kKind = 0x0604;
  Micros asked_at = 0;
  bool serving = true;
  bool lags = false;
};

// A gateway's copy of the cluster file, for the status.
struct GatewayFile {
  std::string gateway;  // its host and port
  std::string error;    // why it ignores the latest edit
  std::vector<GroupId> in_service;
  std::vector<uint64_t> models_of_lists;  // as in Catalogue
};

// From a gateway, which takes no part in gossip, or from a coordinator's own API lane.
struct AskForNews {
  static constexpr MessageKind kKind = 0x0605;
  Micros asked_at = 0;
  std::optional<GatewayFile> file;
  uint32_t key_naming = 0;  // stands for how a gateway's release names and places keys
};

struct NewsForGateway {
  static constexpr MessageKind kKind = 0x0606;
  Health health;
  GroupTable table;
  Micros asked_at = 0;
  Micros wall = 0;  // its group's, if it serves
  std::vector<GroupFact> census;
  Micros census_age = 0;     // since its table was whole, or kNever
  bool doubts_wall = false;  // since it may have slept
};

// From a control lane to its API lanes, which tell the time to new streams.
struct ClockCorrection {
  static constexpr MessageKind kKind = 0x0608;
  // While this machine's clock is far off: the coordinators' time less its monotonic one.
  std::optional<Micros> wall_offset;
  // This machine's time less its monotonic one, when that was checked.
  std::optional<Micros> checked_offset;

  // A clock that has been set since cannot be told from a machine that has been suspended.
  bool holds_for(const Clock& clock) const {
    return checked_offset && std::abs(clock.wall() - clock.now() - *checked_offset) < kSecond;
  }
};

}  // namespace moehub
