#pragma once

#include <map>
#include <random>
#include <span>
#include <vector>

#include "engine/context.h"
#include "engine/experts/silence.h"
#include "protocol/laggards.h"
#include "protocol/roster.h"

namespace moehub {

// What a runner knows of the expert servers, and which of them it calls for each expert.
class ExpertHolders {
 public:
  struct Server {
    Silence silence;
    uint32_t calls = 0;
    uint32_t speed = 100;
    uint32_t expert_ns = 0;
    bool listed = false;  // in the roster
    bool silent = false;
    Address via;  // the hub through which it answers, while it does not answer directly
    Micros silent_since = 0;
    Micros asked_at = 0;       // if since it was last heard
    Micros shunned_until = 0;  // while silent or behind a hub: when to probe it next
  };
  // Experts of one shard that go in one call.
  struct Slice {
    PartId shard = 0;
    uint32_t first_expert = 0;
    uint32_t expert_count = 0;
    Address owner;  // nobody if any holder will do
  };

  ExpertHolders(const EngineContext& context, Micros probe_interval);

  void on_roster(const Roster& roster);
  // But for those that lag.
  const std::vector<Address>& of(PartId shard) const { return quick_holders_[shard]; }
  std::vector<Address> of(const Span& span) const;
  bool holds_all(Address server, const Span& span) const;

  std::span<const Slice> whole_shards(uint32_t layer) const { return whole_shards_[layer]; }
  // One owner for each expert, by the servers' measured speed, and the same on every runner.
  std::span<const Slice> owned_slices(uint32_t layer, Micros now);
  // The least busy holder that answers. Runners that are in step choose alike, and so share its read.
  Address choose(const Slice& slice, bool in_step, Micros now);
  void shun(Address address, Micros now);

  std::map<Address, Server> servers;

 private:
  // 0 for a server to lean on, 1 for one that is behind a hub or was silent lately, 2 for one that is silent.
  int doubt(Address address, Micros now);
  void follow_delays(Micros now);
  void leave_out_laggards();
  void refresh_paces(Micros now);
  void share_layer(uint32_t layer);

  EngineContext context_;
  Micros probe_interval_;
  std::vector<std::vector<Address>> holders_;  // by part
  std::vector<std::vector<Address>> quick_holders_;
  Laggards laggards_;
  std::vector<std::vector<Slice>> whole_shards_;  // by layer
  std::vector<std::vector<Slice>> owned_slices_;  // by layer; empty until needed
  // Of the listed servers, when those slices were made.
  std::vector<Address> listed_;
  std::vector<uint32_t> paces_;
  std::vector<int> doubts_;
  std::minstd_rand random_;
};

}  // namespace moehub
