#pragma once

#include <map>

#include "base/probation.h"
#include "engine/hub/route_table.h"
#include "engine/peers/silence.h"
#include "engine/peers/usual_time.h"

namespace moehub {

// Finds out which runner a late batch or answer is waiting for, and sets its standing. A runner's lane does
// no long arithmetic, so one that is slow to answer a check is frozen or cut off, however long its queue is.
class RunnerWatch {
 public:
  RunnerWatch(const EngineContext& context, RouteTable& routes);

  // Checks the runner, unless that has been done within `period`.
  void doubt(Address runner, Micros period, Micros now);
  void on_state(Address runner, const RunnerState& state, Micros now);
  // How long any question to a runner took to be answered.
  void note_round_trip(Micros took) { round_trip_.add_at_most(5, took); }
  Micros round_trip_us() const { return round_trip_.mean(); }
  void on_link_down(Address runner, Micros now);
  // When it last answered a check, or 0.
  Micros answered_at(Address runner) const;
  // A silence longer than `usual_silence_us` is unusual.
  void poll(Micros usual_silence_us, Micros now);
  Micros next_look() const { return next_look_; }

 private:
  struct Watched {
    Micros checked_at = -kNever;
    Micros answered_at = 0;
    Silence silence;
    Probation probation;  // until an answer makes it sound again
  };

  void check(Address runner, Watched& watched, Micros now);

  EngineContext context_;
  RouteTable& routes_;
  std::map<Address, Watched> runners_;
  UsualTime round_trip_;
  // One a second, so that a machine that often stalls for a moment does not keep streams moving.
  HedgeBudget budget_{kSecond, 4};
  Micros looked_at_ = 0;
  Micros next_look_ = kNever;
};

}  // namespace moehub
