#pragma once

#include <map>

#include "engine/context.h"
#include "engine/hub/hub_stream.h"
#include "protocol/permits.h"

namespace moehub {

// Gives runners the permits of a hub's streams, extends them as tokens come and are saved, and ends them when
// a stream must come back. Each call is for a stream whose step for its latest token is under way.
class Permits {
 public:
  explicit Permits(const EngineContext& context) : context_(context) {}

  // Unless it `may_go_on`, the runner only draws the next token.
  void update(HubStream& stream, bool may_go_on, const GuessPrices& prices = {});
  // Once the stream's matcher has found what may come next.
  void send_mask(const HubStream& stream);
  // Sends the changes.
  void poll();

 private:
  // False if the link cannot spare the room now. The hub then draws this token.
  bool grant(HubStream& stream, uint32_t until, const GuessPrices& prices);
  PermitChange& add_change(const HubStream& stream);

  EngineContext context_;
  std::map<Address, PermitChanges> unsent_;
};

}  // namespace moehub
