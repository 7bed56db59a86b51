#pragma once

#include <map>
#include <random>
#include <vector>

#include "engine/context.h"
#include "protocol/driving.h"
#include "protocol/roster.h"
#include "protocol/steps.h"

namespace moehub {

using Route = std::vector<Hop>;

// A hub lane's view of the runners: who holds each span, how many of its streams each has, and how slow each
// is. Swapping a hop's primary and standby is free once it is mirrored, so that is how streams move.
class Router {
 public:
  // Where a stream could run; lower ranks are better.
  struct Candidate {
    Address address;
    int rank = 0;
  };

  explicit Router(const EngineContext& context);

  void on_roster(const Roster& roster);
  void on_link_down(Address runner, Micros now);
  void heard_from(Address runner);
  // Takes the timings of a decoding step.
  void observe(const Route& route, Micros now);

  // Everyone in the roster with a span, or nobody if some span has no holder.
  const std::vector<Address>& runners() const { return runners_; }
  bool is_gone(Address runner, PartId span, Micros now) const;

  // `primaries` must not be empty. The route counts as load until it is given to forget().
  Hop choose_hop(PartId span, const std::vector<Candidate>& primaries, const std::vector<Candidate>& standbys,
                 Micros now);
  void forget(const Route& route);
  // Replaces runners that are gone or leaving, and moves off slow ones. False if a hop has lost its only
  // current copy. Appends the runners that left the route to `dropped`.
  bool revise(Route& route, Micros now, std::vector<Address>& dropped);

  std::vector<RunnerTimes> times(Micros now) const;

 private:
  struct Runner {
    Holder holder;
    bool in_roster = false;
    uint32_t primaries = 0;
    uint32_t standbys = 0;
    Micros down_until = 0;
    Micros cost_us = 0;  // a moving mean of what a decoding step takes there
    Micros cost_seen_at = 0;
    Micros next_move_at = 0;
    Micros joined_at = 0;  // when it last got another set of parts
    Micros next_standby_at = 0;
    RunnerTimes times;
  };

  Micros cost(const Runner& runner, Micros now) const;
  bool is_staying(Address runner, PartId span, Micros now) const;
  bool is_slow(const Runner& runner, PartId span, Micros now) const;
  Address best(PartId span, const std::vector<Candidate>& candidates, Address primary, Micros now);
  bool should_swap(const Hop& hop, PartId span, Micros now);
  Address newcomer_for(const Hop& hop, PartId span, Micros now);
  void count(const Hop& hop, int change);

  EngineContext context_;
  Micros patience_us_;
  std::map<Address, Runner> by_address_;
  std::vector<std::vector<Candidate>> staying_;  // by span
  std::vector<Address> runners_;
  std::minstd_rand random_;
};

}  // namespace moehub
