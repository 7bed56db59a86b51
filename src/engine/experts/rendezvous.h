#pragma once

#include <map>

#include "engine/experts/ticks.h"

namespace moehub {

// An expert server's side of keeping one span's runners in step: whom a tick still waits for.
class Rendezvous {
 public:
  Rendezvous(PartId part, const Span& span, Micros time_to_ask, Transport& transport)
      : part_(part), span_(span), patience_(time_to_ask), transport_(transport) {}

  Tick front() const { return front_; }
  // The runners take turns. Nobody if there are none.
  Address steward(Tick tick) const;
  void on_call(Tick tick);
  void on_promise(Address runner, Tick tick, Micros now);
  void forget(Address runner) { runners_.erase(runner); }

  // When to look again, or `now` if `tick` may run, which then counts as begun. Asks the runners that are
  // late, and gives up on those that do not answer or are still late after the longest hold.
  Micros hold(Tick tick, Micros now);

 private:
  struct Runner {
    Tick next = kNoTick;
    Micros heard_at = 0;
    Micros asked_at = kNever;
  };

  Micros gives_up_at(Address address, Runner& runner, Micros now);

  PartId part_;
  Span span_;
  Patience patience_;
  Transport& transport_;
  std::map<Address, Runner> runners_;
  Tick front_ = kNoTick;
  Micros front_began_ = 0;
  Micros holding_since_ = kNever;
};

}  // namespace moehub
