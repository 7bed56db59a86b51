#pragma once

#include <map>
#include <utility>

#include "engine/router.h"

namespace moehub {

// The links between runners that a hub suspects. Steps that would cross one come back to the hub, which
// passes them on. That needs no map of the cut and moves no cache, and it works when neither side has every
// span.
class Detours {
 public:
  explicit Detours(Micros patience_us) : patience_us_(patience_us) {}

  // For a route that lost a step although its runners answer the hub.
  void suspect(const Route& route, Micros now);
  // Call before the hub sends a step. Puts `hub` in the place of the next hop behind a suspected link.
  void divert(Step& step, Address hub, Micros now) {
    if (now < last_until_) divert_at_suspect(step, hub, now);
  }

 private:
  struct Suspicion {
    Micros until = 0;
    Micros period = 0;
  };

  void divert_at_suspect(Step& step, Address hub, Micros now);

  Micros patience_us_;
  std::map<std::pair<Address, Address>, Suspicion> links_;
  Micros last_until_ = 0;
};

}  // namespace moehub
