#pragma once

#include <map>

#include "engine/experts/ticks.h"
#include "engine/peers/silence.h"

namespace moehub {

// An expert server's side of keeping one span's runners in step: whom a tick still waits for.
class Rendezvous {
 public:
  Rendezvous(PartId part, const Span& span, Micros time_to_ask, Transport& transport,
             bool of_spokesman = false)
      : question_{part, of_spokesman}, span_(span), patience_(time_to_ask), transport_(transport) {}

  Tick front() const { return front_; }
  // The runners take turns. Nobody if there are none.
  Address steward(Tick tick) const;
  void on_call(Tick tick);
  void on_promise(Address runner, Tick tick, Micros now);
  void forget(Address runner) { runners_.erase(runner); }

  // When to look again, or `now` if `tick` may run, which then counts as begun. Asks the runners that are
  // late, and gives up on those that do not answer or are still late after the longest hold.
  Micros hold(Tick tick, Micros now);

  // The parts of that, for a Spokesman.
  Micros wait_for_runners(Tick tick, Micros now);
  void release() { holding_since_ = kNever; }
  void advance(Tick front, Micros now);
  // The first and last ticks that are awaited, or kNoTick.
  std::pair<Tick, Tick> promised() const;
  Micros patience() const { return patience_.us(); }

 private:
  struct Runner {
    Tick next = kNoTick;
    Silence silence;
  };

  bool is_awaited(const Runner& runner) const;
  Micros gives_up_at(Address address, Runner& runner, Micros now);

  AskNextCalls question_;
  Span span_;
  Patience patience_;
  Transport& transport_;
  std::map<Address, Runner> runners_;
  Tick front_ = kNoTick;
  Micros front_began_ = 0;
  Micros holding_since_ = kNever;
};

}  // namespace moehub
