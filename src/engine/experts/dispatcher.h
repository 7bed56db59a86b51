#pragma once

#include <list>
#include <set>
#include <vector>

#include "engine/context.h"
#include "engine/experts/destinations.h"
#include "engine/experts/lockstep.h"
#include "engine/experts/merged_rosters.h"
#include "engine/experts/steward.h"

namespace moehub {

// Dispatch and combine: sends a batch's rows to the holders of their experts, and adds each partial
// exactly once. A silent holder's rows are dealt to others. If all are silent they are sought through a hub,
// and with no holder at all the rows wait.
class Dispatcher {
 public:
  explicit Dispatcher(const EngineContext& context);

  // Sets the exchange's `calls_open`, which falls to 0 as the replies come. It must live until then.
  void dispatch(LayerExchange& exchange);
  Lockstep& lockstep() { return lockstep_; }
  ExpertHolders& holders() { return holders_; }
  // Some call has no holder that answers.
  bool is_stalled();
  // Probes through `hub` the holders that such calls have long been waiting for.
  void seek_through(Address hub);

  void on_message(const Envelope& envelope);
  void on_link_down(Address peer);
  Micros poll(Micros now);
  void drop_buffers();

 private:
  using Server = ExpertHolders::Server;
  struct Call {
    uint64_t id = 0;
    LayerExchange* exchange = nullptr;
    std::vector<ExpertChoice> visits;  // by ascending row of the batch
    std::vector<uint32_t> rows;        // each of those once
    Address server;                    // nobody while they have no holder
    Micros sent_at = 0;
    uint32_t tries = 0;
    bool may_be_lost = false;  // it was refused or went through a hub, or its link has broken since
  };
  using Calls = std::list<Call>;

  // New calls, one for each server.
  Calls deal(LayerExchange& exchange, std::span<const ExpertChoice> visits, Micros now);
  void send(Calls calls, Micros now);
  void close(Calls::iterator call);
  void deal_again_if(const auto& is_due, Micros now);
  std::set<Address> holders_of(const Call& call) const;
  std::vector<PartId> shards_of(const Call& call) const;
  bool has_other_hope(const Call& call);

  void on_roster(const Roster& roster);
  // `via` is the hub that passed it on, if any.
  void on_reply(Address from, Address via);
  void combine(Calls::iterator call, Address from, Micros now);
  Micros repeat_at(const Call& call);
  void shun(Address address, Micros now);
  void on_news_of_silence(Address address);
  void give_up_on(Address address, Micros now);
  Micros watch_servers(Micros now);

  EngineContext context_;
  bool in_step_;
  Micros lost_call_us_;
  PartialSizes reply_sizes_;
  uint32_t most_call_rows_;
  MergedRosters rosters_;
  ExpertHolders holders_;
  Destinations destinations_;
  Lockstep lockstep_;
  Steward steward_;
  Calls calls_;
  Calls spare_calls_;
  HedgeBudget budget_{4, 256};  // a quarter of the calls
  uint64_t next_call_;
  std::vector<ExpertChoice> visits_;
  ExpertCall message_;
  ExpertReply reply_;
  std::vector<Partial> partials_;  // of that reply
};

}  // namespace moehub
