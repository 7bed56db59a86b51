#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "engine/hub/hub_stream.h"
#include "engine/hub/runner_watch.h"
#include "engine/peers/usual_time.h"

namespace moehub {

// A batch that has left the hub.
struct Flight {
  Route route;
  std::vector<Ticket> streams;  // by step
  bool decoding = false;
  uint64_t lap_serial = 0;  // if a runner has sent it on under permits, and not the hub
  uint32_t rows = 0;
  uint32_t losses = 0;  // the most in a row of any of its streams
  Micros sent_at = 0;
  Micros seen_at = 0;          // when a runner last said that it had it
  bool needs_laggard = false;  // it was sent to one knowingly, for its rows or its room
};

// The batches on their way. A late one has its runners checked. It is given up if one of them is gone, or
// a dead end, or silent or lagging with a mirror to take over, or if all answer and none has it. One that is
// only queued never is: sending it again would add work to an overloaded cluster until nothing finishes.
class Flights {
 public:
  using OnGivenUp = std::function<void(const Flight&, bool is_lost)>;

  Flights(const EngineContext& context, RouteTable& routes, RunnerWatch& watch, OnGivenUp on_given_up);

  // Returns the batch's serial.
  uint64_t add(Flight flight);
  // Nothing if it has been given up.
  std::optional<Flight> land(const BatchDone& done, Micros now);
  void note_seen(const std::vector<uint64_t>& serials, Micros now);
  void poll(Micros now);
  Micros next_look() const { return routes_version_ == routes_.version() ? next_look_ : 0; }

  // Of decoding batches: from sending to landing, and the part of that between nodes.
  Micros step_us() const { return decoding_time_.mean(); }
  Micros wire_us() const { return wire_time_.mean(); }
  // How long a sound runner may take to answer a check.
  Micros usual_silence_us() const;

 private:
  Micros check_period() const;
  Micros patience() const;
  Micros late_at(const Flight& flight) const;
  bool must_leave_its_route(const Flight& flight, Micros now);
  bool is_lost(const Flight& flight, Micros now) const;

  EngineContext context_;
  RouteTable& routes_;
  RunnerWatch& watch_;
  OnGivenUp on_given_up_;
  std::map<uint64_t, Flight> flights_;
  uint64_t next_serial_;
  UsualTime decoding_time_;
  UsualTime wire_time_;
  uint32_t routes_version_ = 0;
  Micros next_look_ = kNever;
};

}  // namespace moehub
