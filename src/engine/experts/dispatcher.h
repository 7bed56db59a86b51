#pragma once

#include <map>
#include <random>
#include <vector>

#include "engine/context.h"
#include "engine/silence.h"
#include "model/layers.h"
#include "protocol/experts.h"
#include "protocol/roster.h"

namespace moehub {

// Dispatch and combine: sends a batch's rows to the holders of their experts, and adds each partial sum
// exactly once. A call to a silent holder is repeated at another; with no holder at all it waits.
class Dispatcher {
 public:
  explicit Dispatcher(const EngineContext& context);

  // Sets `calls_open`, which falls to 0 as the replies are combined. It and `batch` must live until then.
  void dispatch(Batch& batch, uint32_t rows, uint32_t layer, uint32_t& calls_open);
  void on_roster(const Roster& roster);
  void on_reply(Address from, const ExpertReply& reply);
  void on_link_down(Address peer);
  Micros poll(Micros now);

 private:
  struct Server {
    Silence silence;
    uint32_t calls = 0;
    uint32_t speed = 100;
    bool silent = false;
    Micros shunned_until = 0;  // while silent: when to probe it next
  };
  struct Call {
    ExpertCall message;
    std::vector<uint32_t> batch_rows;
    Batch* batch = nullptr;  // null once answered
    uint32_t* calls_open = nullptr;
    Address server;  // nobody while the shard has no holder
    Micros sent_at = 0;
    uint32_t tries = 0;
  };

  Call& spare_call();
  Address choose_server(PartId shard, Micros now);
  void send(Call& call, Micros now);
  void shun(Address address, Micros now);
  Micros watch_servers(Micros now);

  EngineContext context_;
  Micros patience_us_;
  Micros least_silence_us_;
  std::vector<std::vector<PartId>> shards_of_layer_;
  std::vector<std::vector<Address>> holders_;  // by part
  std::map<Address, Server> servers_;
  std::vector<Call> calls_;
  HedgeBudget budget_;
  std::minstd_rand random_;
  uint64_t next_call_;
};

}  // namespace moehub
