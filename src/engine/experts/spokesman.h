#pragma once

#include <span>

#include "engine/experts/rendezvous.h"
#include "engine/experts/team_load.h"

namespace moehub {

// In a wide team, runners give their promises to one worker, which makes a single promise to the servers for
// them all. That adds a hop, but a layer then takes two such messages for each worker, and not one for each
// pair. Any worker speaks for whoever turns to it, so runners need not agree on one.
class Spokesman {
 public:
  Spokesman(PartId part, const Span& span, Micros time_to_ask, Transport& transport)
      : rendezvous_(part, span, time_to_ask, transport, true), transport_(transport), told_{part} {}

  void on_promise(Address runner, const OwnNextCalls& own, Micros now);
  void forget(Address runner) { rendezvous_.forget(runner), next_look_ = 0; }
  void repeat_to(Address server) { transport_.send(server, told_); }
  // The runners that give up on a server all tell it, and it tells the others once.
  void pass_on(Address silent_server, std::span<const Address> runners, Micros now);
  Micros poll(std::span<const Address> servers, Micros now);

 private:
  Rendezvous rendezvous_;
  Transport& transport_;
  TeamLoad load_;
  NextCalls told_;
  Micros next_look_ = kNever;
  Micros next_news_ = 0;
};

}  // namespace moehub
