#pragma once

#include <map>
#include <utility>

#include "protocol/link_delays.h"
#include "protocol/steps.h"

namespace moehub {

// The links between runners that a hub suspects, or knows to be slow. Steps that would cross one come back to
// the hub, which passes them on. That needs no map of the cut and moves no cache, and it works when neither
// side has every span.
class Detours {
 public:
  explicit Detours(LinkDelays& delays) : delays_(delays) {}

  // For a route that lost a batch although its runners answer the hub.
  void suspect(const Route& route, Micros now);
  // Marks the hops that are behind such a link.
  void divert(Route& route, Micros now) const;

 private:
  struct Suspicion {
    Micros until = 0;
    Micros period = 0;
  };

  bool is_suspected(Address from, Address to, Micros now) const;

  LinkDelays& delays_;
  std::map<std::pair<Address, Address>, Suspicion> links_;
  Micros last_until_ = 0;
};

}  // namespace moehub
