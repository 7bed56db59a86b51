#pragma once

#include <vector>

#include "engine/context.h"
#include "engine/experts/combiner.h"
#include "engine/experts/expert_holders.h"
#include "engine/experts/promises.h"
#include "protocol/experts.h"

namespace moehub {

// Dispatch and combine: sends a batch's rows to the holders of their experts, and adds each partial sum
// exactly once. A call to a silent holder is repeated at another. If all are silent they are sought
// through a hub, and with no holder at all it waits.
class Dispatcher {
 public:
  explicit Dispatcher(const EngineContext& context);

  // Sets the combiner's `calls_open`, which falls to 0 as the replies come. It must live until then.
  void dispatch(Combiner& combiner, uint32_t layer);
  // Some call has no holder that answers.
  bool is_stalled();
  void on_roster(const Roster& roster);
  // Probes through `hub` the holders that such calls have long been waiting for.
  void seek_through(Address hub);
  // `via` is the hub that passed it on, if any.
  void on_reply(Address from, const ExpertReply& reply, Address via = {});
  void on_promise(Address from, const NextCalls& next);
  void on_link_down(Address peer);
  Micros poll(Micros now);
  void drop_buffers();

 private:
  using Server = ExpertHolders::Server;
  using Slice = ExpertHolders::Slice;
  struct Call {
    ExpertCall message;
    Slice slice;
    std::vector<uint32_t> batch_rows;
    Combiner* combiner = nullptr;  // null once answered
    Address server;                // nobody while the shard has no holder
    Micros sent_at = 0;
    uint32_t tries = 0;
    bool link_broke = false;  // since it was sent
  };

  bool can_go_alone(PartId span);
  bool begins_alone(PartId span, uint32_t rows, Micros now);
  bool is_quicker_alone(PartId span, uint32_t rows);
  // Takes rows from `row` on, as many as fit in a reply.
  Call& fill_call(const Batch& batch, uint32_t& row, const Slice& slice);
  void combine(Call& call, const ExpertReply& reply, Micros now);
  void send(Call& call, Address server, Micros now);
  void send_elsewhere(Call& call, Micros now);
  Micros repeat_at(const Call& call);
  void resend_to(Address server, Micros now);
  void shun(Address address, Micros now);
  Micros watch_servers(Micros now);

  EngineContext context_;
  bool in_step_;
  Micros lost_call_us_;
  Micros time_to_ask_;
  uint32_t most_call_rows_;
  ExpertHolders holders_;
  Promises promises_;
  std::vector<uint32_t> team_of_span_;  // its servers, or 0 if this node lacks some of its experts
  std::vector<Micros> needed_until_;    // by span
  double wire_us_ = 0;                  // of a usual call and its reply
  std::vector<Call> calls_;
  HedgeBudget budget_;
  uint64_t next_call_;
};

}  // namespace moehub
