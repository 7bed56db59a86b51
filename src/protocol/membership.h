#pragma once

// Between a coordinator's control lane and the other nodes of its group.

#include <cstdint>
#include <string>
#include <vector>

#include "plan/layout.h"
#include "protocol/actor.h"
#include "protocol/driving.h"
#include "protocol/key_mark.h"

namespace moehub {

constexpr Micros kRollCallInterval = 200 * kMillisecond;
// Long enough for every hub to hear that a part is leaving, and for rows already sent to it to come back.
constexpr Micros kLeavingNotice = 250 * kMillisecond;

// Answered by a NodeReport. Only answers keep a node alive, so a link that works one way counts as broken.
struct RollCall {
  static constexpr MessageKind kKind = 0x0502;
  Micros sent_at = 0;
  bool serving = false;
  bool key_alarm = false;  // a change of keys is being confirmed, which another coordinator may lack
  uint64_t era = 0;        // the number of the caller's CacheEra
};

struct PartUse {
  PartId part = 0;
  uint32_t streams = 0;  // with a cache here, mirrors included; 0 for a shard
  uint64_t busy_us = 0;  // total spent computing it
};

struct WorkerLoad {
  uint64_t cache_bytes = 0;
  uint64_t cache_capacity_bytes = 0;
  std::vector<PartUse> parts;
};

struct WorkerState {
  uint64_t plan = 0;               // the number of its assignment; 0 since it started
  std::vector<PartId> assigned;    // by that plan
  std::vector<PartId> loaded;      // including those that it is giving up
  std::vector<PartId> unloadable;  // these have failed lately; ascending, like the others
  std::string fault;               // why an assigned part failed
  uint64_t memory = 0;             // in force, whatever the cluster file says by now
  WorkerLoad load;
};

// Of the model by a group's workers, as one coordinator hears them.
enum class Coverage : uint8_t {
  kLacking,
  kLeaving,  // every holder of some part is draining
  kWhole,
};

// A coordinator's dealings with other groups' streams and workers.
struct Hosting {
  uint64_t model_fingerprint = 0;
  bool takes_guests = false;
  uint32_t spare_streams = 0;  // that it would admit at once
  uint32_t guests = 0;
  uint32_t streams_away = 0;
};

struct UnfinishedStreams {
  uint64_t model_fingerprint = 0;
  uint32_t count = 0;
};

// What only the Coordinator knows about itself. Counts are totals since it started.
struct CoordinatorState {
  bool caught_up = false;     // it takes part in saving
  bool current = false;       // it has merged from every peer, so its disk stands in for any of theirs
  bool disk_suspect = false;  // it may have lost something that it has not got back yet
  bool disk_damaged = false;  // and not yet repaired
  Micros damaged_wall = 0;    // when damage was last found, or 0
  std::string disk_fault;     // the damage, or why it cannot read or write
  std::string hindrance;      // why its disk, memory or clock leaves it of no use for new streams
  uint32_t streams = 0;       // that it drives or has readers for
  uint64_t timed_saves = 0;
  uint64_t save_us = 0;          // from a token being made until a majority has it, over timed_saves
  std::optional<KeysHeld> keys;  // absent while it may lack some
  Hosting hosting;
  bool knows_unfinished = false;
  std::vector<UnfinishedStreams> unfinished;  // parked ones too
  uint32_t store_format = 0;
};

// What a coordinator's links add to each exchange with workers.
struct CoordinatorDelay {
  Micros steady_us = 0;
  Micros at_worst_us = 0;  // if the latest samples are to be believed
};

// What an operator needs to verify a change. A process tells its own control lane, at the start and whenever
// it has read the cluster file again.
struct NodeFacts {
  static constexpr MessageKind kKind = 0x0520;
  std::string version;
  uint64_t model_fingerprint = 0;
  uint64_t file_digest = 0;                 // of its copy of the cluster file
  uint64_t keys_digest = 0;                 // of a coordinator's copy of the keys file
  bool keys_unusable = false;               // no key can be read in that copy
  std::vector<std::string> awaits_restart;  // keys edited there that are not in force
  std::string config_error;                 // why it ignores that file
  uint32_t flipped_bits = 0;                // how often it has stopped for one, by its data_dir
  Micros flipped_wall = 0;                  // the last time, or 0
  uint64_t fetched_bytes = 0;               // of the model's files that it is fetching now
  uint64_t bytes_to_fetch = 0;              // in all
};

// Likewise, whenever the outcome of dialling `node` changes.
struct LinkVerdict {
  static constexpr MessageKind kKind = 0x0521;
  NodeId node = 0;
  std::string refusal;  // empty if it was accepted, or is simply absent
};

// From a lane's auditor to its own control lane, whenever this changes.
struct AuditState {
  static constexpr MessageKind kKind = 0x05e3;
  std::string unaudited;       // a kind of work, none of whose samples has been repeated lately
  std::vector<NodeId> rivals;  // it or each of them miscomputes, and nobody has said which
  bool operator==(const AuditState&) const = default;
};

// Also sent unasked: on any change, and while no roll call comes.
struct NodeReport {
  static constexpr MessageKind kKind = 0x0503;
  uint64_t boot = 0;
  GroupId group = 0;
  Micros answers = 0;  // the roll call's sent_at, or 0
  Micros wall = 0;
  bool draining = false;
  bool drained = false;
  uint64_t link_bytes = 0;
  NodeFacts facts;
  WorkerState worker;
  bool hears_another_serve = false;  // from a worker: some coordinator other than the receiver is serving
  uint64_t key_alarms = 0;           // from a worker: the roll calls with one that it has had
  // From coordinators only.
  CoordinatorState coordinator;
  std::optional<CoordinatorDelay> delay;  // while it serves
  bool lags = false;
  bool can_propose = false;
  uint32_t workers_reached = 0;
  std::vector<NodeId> unplaced;            // those of them that have had no assignment since they started
  std::vector<NodeId> cut_from;            // coordinators that it has not heard for a while
  bool seeks_spare = false;                // it proposes, and has asked every spare in vain
  HubReport hubs;                          // summed over its lanes
  std::optional<Micros> farthest_part_us;  // to its nearest holder, at worst
  AuditState audits;                       // from workers too
};

// A worker refuses numbers below the highest that it has seen. One number always means the same `parts`.
struct Assignment {
  static constexpr MessageKind kKind = 0x0504;
  uint64_t plan = 0;
  std::vector<PartId> parts;
  std::vector<PartId> released;  // enough others have confirmed keeping these under `plan`
  bool urgent = false;           // a part has no holder, so streams are paused and cannot move off
  bool dismissed = false;        // a spare leaves the group once it holds nothing
};

// The node itself keeps the flag, until it restarts.
struct SetDraining {
  static constexpr MessageKind kKind = 0x0505;
  bool draining = false;
  Micros void_from = kNever;  // by the receiver's wall clock, since either end may be paused meanwhile
};

// A free spare joins the sender's group and starts to report there; any other answers ClaimRefused.
struct Claim {
  static constexpr MessageKind kKind = 0x0506;
  GroupId group = 0;
};

struct ClaimRefused {
  static constexpr MessageKind kKind = 0x0507;
};

}  // namespace moehub
