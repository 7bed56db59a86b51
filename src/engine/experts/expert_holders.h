#pragma once

#include <map>
#include <random>
#include <set>
#include <span>
#include <vector>

#include "engine/context.h"
#include "engine/peers/silence.h"
#include "engine/peers/usual_time.h"
#include "protocol/laggards.h"
#include "protocol/roster.h"

namespace moehub {

// What a runner knows of the expert servers, and which of them it would call.
class ExpertHolders {
 public:
  struct Server {
    Silence silence;
    UsualTime usual_silence{2 * kMillisecond, kMillisecond};
    uint32_t calls = 0;
    uint32_t speed = 100;
    bool has_bad_links = false;
    bool silent = false;
    bool others_know = false;  // that it is in doubt
    Address via;               // the hub through which it answers, while it does not answer directly
    Micros silent_since = 0;
    Micros shunned_until = 0;  // while silent or behind a hub: when to probe it next
  };

  ExpertHolders(const EngineContext& context, Micros probe_interval);

  // True if any shard's holders have changed.
  bool on_roster(const Roster& roster);
  const std::vector<PartId>& shards_in(uint32_t layer) const { return shards_[layer]; }
  // Call it whenever there is work.
  void follow_delays(Micros now);
  // But for those that lag.
  const std::vector<Address>& of(PartId shard) const { return quick_holders_[shard]; }
  const std::vector<Address>& runners(PartId span) const { return runners_[span]; }
  // But for those whose servers lag or are doubted.
  std::vector<Address> sound_runners(PartId span, Micros now);
  // Those that hold any of the span's experts, ascending.
  const std::vector<Address>& team(PartId span) const { return teams_[span]; }
  // Some span has too many runners for each to tell or probe every server.
  bool is_wide() const { return is_wide_; }
  // Nobody unless the team is wide.
  Address spokesman(PartId span, Micros now);
  bool are_all_here(PartId span) const { return are_all_here_[span]; }

  // The shard's least doubted holders. Valid until the next call.
  std::span<const Address> trusted(PartId shard, Micros now);
  Address least_busy(PartId shard, Micros now);
  void shun(Address address, Micros now);

  std::map<Address, Server> servers;

 private:
  void form_teams();
  void leave_out_laggards();
  // 0 for a server to lean on, 2 for one that is silent, and 1 for one that was so lately, is behind a hub or
  // has bad links.
  int doubt(Address address, Micros now);

  EngineContext context_;
  Micros probe_interval_;
  Roster roster_;
  std::vector<std::vector<PartId>> shards_;    // by layer
  std::vector<std::vector<Address>> holders_;  // of shards, by part
  std::vector<std::vector<Address>> quick_holders_;
  Laggards laggards_;
  std::set<Address> lagging_;                  // for any shard
  std::vector<std::vector<Address>> runners_;  // by span
  std::vector<std::vector<Address>> teams_;    // by span
  std::vector<bool> are_all_here_;             // by span
  bool is_wide_ = false;
  std::vector<Address> trusted_;
  std::minstd_rand random_;
};

}  // namespace moehub
