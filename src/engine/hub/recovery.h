#pragma once

#include <functional>
#include <random>
#include <set>
#include <tuple>

#include "engine/hub/hub_stream.h"
#include "engine/hub/runner_watch.h"
#include "engine/hub/shared_prompts.h"

namespace moehub {

// Finds a stream its route and its starting position. A new stream, a move to a quicker runner, a failover, a
// lost message and a restart of every worker all take this one way: ask the runners which rows they have, and
// go on from the latest position that every span can take.
class Recovery {
 public:
  struct Callbacks {
    // The stream is running again, from `start`, and has nothing on its way.
    std::function<void(HubStream&)> on_ready;
    // A runner has seen that higher driver number. The stream may be erased.
    std::function<void(HubStream&, uint64_t driver)> on_superseded;
  };

  Recovery(const EngineContext& context, const HubStreams& streams, RouteTable& routes, RunnerWatch& watch,
           SharedPrompts& prompts, HubReport& report, Callbacks callbacks);

  void locate(HubStream& stream, Micros now);
  // Call before a running stream sends steps. False if it has begun to locate instead.
  bool keep_to_track(HubStream& stream, Micros now) {
    return (stream.routes_version == routes_.version() && now < stream.search.move_at) ||
           revise_route(stream, now);
  }
  // For a stream with a step under way: whether the next could do without keep_to_track().
  bool may_keep_its_route(const HubStream& stream, Micros now) const;
  // Ends the leases of a stream that is about to be erased.
  void release(HubStream& stream);
  // For every stream that is about to be erased.
  void leave_room_line(const HubStream& stream, Micros now);
  void on_located(Address from, const Located& located, Micros now);
  void on_forecast(const StreamId& id, Micros now);
  void poll(Micros now);
  Micros next_due() const { return due_.empty() ? kNever : due_.begin()->first; }

 private:
  // In the order in which runners give room.
  using RoomTurn = std::tuple<bool /*flex*/, uint64_t /*driver*/, StreamId>;

  static RoomTurn turn_of(const HubStream& stream) {
    return {stream.precedence.flex, stream.stamp.driver, stream.id};
  }
  // The last that may ask for room, or null if all may.
  const RoomTurn* last_to_ask() const;
  void ask_for_room_in_turn(HubStream& stream, Micros now);
  bool revise_route(HubStream& stream, Micros now);
  void set_route(HubStream& stream, Route route, Micros now);
  void note_return(Micros now);
  void return_to_missed_runners(Micros now);
  void ask_everyone(HubStream& stream, Micros now);
  void ask_unanswered(HubStream& stream, Micros now);
  bool is_lone_prompt(const HubStream& stream) const;
  bool awaits_answers(const HubStream& stream, Micros wait_for_any, Micros now) const;
  std::optional<StartPoint> best_start(const HubStream& stream, uint32_t limit) const;
  void decide(HubStream& stream, Micros now);
  void run_from(HubStream& stream, StartPoint start, Micros now);
  void wait(HubStream& stream, Micros now);
  bool follows_another(HubStream& stream, uint32_t start, uint32_t limit, Micros now);
  bool waits_only_for_room(const HubStream& stream) const;
  void keep_alive(HubStream& stream, Micros now);
  void set_due(HubStream& stream, Micros due);
  std::set<Address> room_holders(const HubStream& stream) const;

  EngineContext context_;
  const HubStreams& streams_;
  RouteTable& routes_;
  RunnerWatch& watch_;
  SharedPrompts& prompts_;
  HubReport& report_;
  Callbacks callbacks_;
  std::set<std::pair<Micros, StreamId>> due_;
  std::set<RoomTurn> room_line_;  // the streams that lack nothing but room
  Micros room_lacked_at_ = 0;     // by the runners' latest word
  uint64_t last_attempt_ = 0;
  uint32_t routes_version_ = 0;
  size_t runner_count_ = 0;
  Micros returned_at_ = -kNever;  // when that last grew
  std::minstd_rand random_;
};

}  // namespace moehub
