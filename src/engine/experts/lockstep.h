#pragma once

#include <vector>

#include "engine/context.h"
#include "engine/experts/expert_holders.h"
#include "engine/experts/layer_exchange.h"
#include "engine/experts/spokesman.h"

namespace moehub {

// A runner's side of keeping in step: gives its passes their ticks, and tells the servers which comes next.
class Lockstep {
 public:
  Lockstep(const EngineContext& context, ExpertHolders& holders);

  // Whether the runner may read the span's experts itself in this round, given whether that would be quicker.
  bool goes_alone(PartId span, bool is_quicker, Micros now);
  // Servers hold the pass's first tick from now on. One that goes alone has no ticks.
  void begin(LayerExchange& pass, PartId span, bool is_alone, Micros now);
  // Follow its calls with poll().
  Tick take_tick(const LayerExchange& pass);
  // All of its calls have been answered.
  void combined(const LayerExchange& pass, Micros now);
  // It has no rows left, and ends before its last layer.
  void withdraw(const LayerExchange& pass, PartId span);
  // Servers go on holding the next round for this runner, until another pass begins or the place lapses.
  void end(const LayerExchange& pass, PartId span);
  void keep_place(Micros until);
  void set_has_prompt(bool has_prompt) { has_prompt_ = has_prompt; }
  RoundLoad others_load(PartId span, Micros now) const { return spans_[span].others.sum(now); }

  // `wire_us` is the call's time between the nodes, if that is known.
  void on_report(const LayerExchange& pass, const TickReport& report, std::optional<Micros> wire_us);
  void on_promise(Address from, NextCalls next, Micros now);
  void on_message(const Envelope& envelope);
  void on_link_down(Address peer);
  // So that the span's other runners probe it at once.
  void tell_of_silence(PartId span, Address server, Micros now);
  // Sends what has changed.
  Micros poll(Micros now);

  Micros wire_us() const { return wire_.mean(); }
  // The same, or what probes of the span's team say, if that is more.
  Micros round_trip_us(PartId span) const;
  // What the probes say, if any have come back.
  Micros idle_round_trip_us(PartId span) const;
  ExpertCosts expert_costs() const { return costs_; }
  Micros patience() const { return patience_.us(); }

 private:
  struct Promise {
    const LayerExchange* pass = nullptr;  // null once it has ended
    Tick tick = kNoTick;
    uint32_t streams = 0;
    bool is_for_next_round = false;
    Micros lapses_at = kNever;
  };
  struct SpanState {
    std::vector<Promise> promises;
    Tick front = kNoTick;
    NextCalls told;
    Address told_to;  // its spokesman, or nobody for all servers
    bool needs_team = false;
    TeamLoad others;
  };

  bool can_go_alone(PartId span);
  void tell(const SpanState& state);
  void answer(Address asker, const AskNextCalls& ask);
  // Replaces the pass's promise by one for `layer`, which may be just past the span.
  Tick promise(const LayerExchange& pass, PartId span, uint32_t layer, Micros lapses_at);

  EngineContext context_;
  ExpertHolders& holders_;
  Patience patience_;
  std::vector<SpanState> spans_;
  std::vector<Spokesman> spokesmen_;  // by span
  ExpertCosts costs_;
  bool has_prompt_ = false;
  UsualTime wire_{0, 0};  // of a usual call and its reply
};

}  // namespace moehub
