#pragma once

#include <functional>
#include <map>
#include <optional>

#include "coordinator/hosting/visit_session.h"

namespace moehub {

// A keeper's sessions with the coordinators of other groups. A host whose session has ended is doubted until
// it answers a new one.
class HostSessions {
 public:
  // `on_ended` is told of each host that has lost all that it was given. `seed` differs at each start.
  HostSessions(const AwakeClock& clock, Transport& transport, uint64_t seed,
               std::function<void(NodeId)> on_ended)
      : clock_(clock), transport_(transport), last_number_(seed), on_ended_(std::move(on_ended)) {}

  // Opens one if there is none.
  VisitSession& with(NodeId host);
  bool has(NodeId host) const { return hosts_.contains(host); }
  bool doubts(NodeId host) const { return has(host) && hosts_.at(host).is_doubted; }
  // Drops the sessions for which `is_needed` has long been false.
  void keep(const std::function<bool(NodeId)>& is_needed);

  // Returns what a host has sent within its session.
  std::optional<Envelope> on_message(const Envelope& envelope);
  void end(NodeId host);
  Micros poll();

 private:
  struct Host {
    std::optional<VisitSession> session;
    bool is_doubted = false;
    Micros reopen_at = 0;
    Micros needed_at = 0;
    Micros greeting_took = 0;
  };

  Micros patience_with(const Host& host) const;

  const AwakeClock& clock_;
  Transport& transport_;
  uint64_t last_number_;
  const std::function<void(NodeId)> on_ended_;
  std::map<NodeId, Host> hosts_;
};

}  // namespace moehub
