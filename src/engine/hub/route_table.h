#pragma once

#include <algorithm>
#include <map>
#include <random>
#include <vector>

#include "base/check.h"
#include "engine/context.h"
#include "protocol/driving.h"
#include "protocol/laggards.h"
#include "protocol/roster.h"
#include "protocol/steps.h"

namespace moehub {

class HubStreams;

// The holder of each track, given how many tracks each holder gets. Track t prefers holder t modulo their
// number, in every span, so that routes are few and their batches large.
std::vector<size_t> deal_tracks(std::vector<uint32_t> quotas);

// The routes that a hub lane wants its streams on. Each stream belongs to one of a few *tracks* of equal
// size, and each track has a route. A slow, distant, silent or absent runner loses tracks, and their streams
// follow.
class RouteTable {
 public:
  enum class Standing : uint8_t {
    kSound,
    kLagging,   // it answers, but each of its spans has a holder that is far quicker to reach
    kSilent,    // runs no steps, but stays a mirror, so that they can soon come back
    kStuck,     // likewise, but it answers that it cannot reach the experts
    kUnlinked,  // not even a mirror
  };

  // A runner that has lost a span's last track for its slow steps.
  struct Resting {
    Address runner;
    PartId span = 0;
    uint32_t rows = 0;    // that a track would bring it
    Micros quick_us = 0;  // that it may take for them
  };

  explicit RouteTable(const EngineContext& context);

  void on_roster(const Roster& roster);
  void set_standing(Address runner, Standing standing);
  Standing standing(Address runner) const;
  // Call it whenever there is work, which keeps the runners' delays measured.
  void watch_delays(Micros now) { laggards_.watch(now); }
  void follow_delays(Micros now);
  // The round trip within which some holder of every span can answer.
  Micros reach_us() const;
  // The time that its laggards' calls to remote experts would add to a step, in usual steps.
  uint64_t steps_lost_at_laggards(const Route& route) const;
  void set_pace(Address runner, RunnerPace pace);
  bool is_in_roster(Address runner) const {
    return by_address_.contains(runner) && by_address_.at(runner).in_roster;
  }
  // Of any part.
  bool is_holder(NodeId node) const { return std::ranges::count(holders_, node) > 0; }
  // Everyone in the roster with a span, or nobody if some span has no holder. A coordinator's other hub lanes
  // are among them, since they may have a prompt's rows, but are on no wanted route.
  const std::vector<Address>& runners() const { return runners_; }
  bool is_gone(Address runner, PartId span) const;
  // Neither gone, lagging, silent nor leaving.
  bool is_fit(Address runner, PartId span) const;
  // It is stuck, and another holder could do better. Whatever rows it has are then not worth waiting for.
  bool is_dead_end(Address runner, PartId span) const;

  // The track with the fewest streams.
  uint32_t join();
  void leave(uint32_t track) {
    MOEHUB_CHECK(tracks_[track].streams > 0);
    --tracks_[track].streams;
  }
  const Route& wanted(uint32_t track) const {
    MOEHUB_CHECK(!runners_.empty());
    return tracks_[track].route;
  }
  // The same, but by the quickest holders if every runner is idle.
  Route quickest(uint32_t track) const;
  // The span's holders of the fittest kind and any that lag a little, those of the track's route first.
  std::vector<Address> best_holders(uint32_t track, PartId span) const;
  // Changes whenever a route or a runner's fitness does.
  uint32_t version() const { return version_; }
  // Brings `seen` up to date.
  bool has_changed_since(uint32_t& seen) const { return std::exchange(seen, version_) != version_; }

  // Takes the timings of a batch of `steps` decoding steps, and at times moves a track to a quicker runner.
  void observe(const Route& route, const std::vector<HopTime>& times, uint32_t steps, Micros wire_us,
               Micros step_us, Micros now);
  // Call it whenever there is work. In one stage, in step, it now and then asks the runners for their work,
  // and hands tracks of the busiest to their mirrors.
  void even_out(const HubStreams& streams, Micros step_us, Micros now);
  std::vector<Resting> ready_for_trial(Micros now) const;
  void end_rest(const Resting& resting);
  void note_hedged(Address runner, uint32_t steps) { by_address_.at(runner).times.hedged_steps += steps; }
  std::vector<RunnerTimes> times() const;

 private:
  struct Runner {
    Holder holder;
    bool in_roster = false;
    Standing standing = Standing::kSound;  // never kLagging
    bool lags = false;
    RunnerTimes times;
    RunnerPace pace;
  };
  // A holder's place in a span. One that has gone keeps it until a newcomer takes it, so few tracks move.
  struct Place {
    Address runner;
    uint32_t quota = 0;
    int extra_tracks = 0;  // for its measured speed
    Micros total_us = 0;   // that its steps have taken since the last balancing
    uint32_t steps = 0;
    Micros cost_us = 0;
    Micros total_inside_us = 0;  // the same two without the wire
    Micros inside_us = 0;
    uint32_t strikes = 0;        // balancings in a row at which its last track was far too slow
    Micros rests_until = 0;      // 0 unless it has lost that track too
    Micros quick_us = 0;         // as in Resting
    bool needs_detours = false;  // to each runner of the next span
  };
  struct Track {
    Route route;
    uint32_t streams = 0;
    Address evened_to;  // runs it instead of its own holder, while that is fit
  };

  Lane own_lane() const;
  void add_runners(const Holder& holder);
  bool lags(Address runner, PartId span) const;
  bool is_holder(Address address, PartId span) const;
  bool update_places(PartId span);
  std::vector<double> speeds_of(const std::vector<Place*>& places) const;
  void set_quotas(PartId span);
  bool takes_tracks(Address runner) const;
  void hand_tracks_on(const HubStreams& streams, Micros step_us);
  void deal(PartId span);
  Hop hop_for(PartId span, size_t track, Address primary) const;
  void deal_all();
  void list_candidates();
  bool find_who_needs_detours(Micros now);
  bool rest_the_slowest(std::vector<Place>& places, Micros step_us, Micros now);
  bool balance(std::vector<Place>& places, Micros step_us);

  EngineContext context_;
  std::map<Address, Runner> by_address_;
  std::vector<NodeId> holders_;
  std::vector<Address> runners_;
  std::vector<std::vector<Place>> places_;  // by span, then address
  std::vector<Track> tracks_;
  Laggards laggards_;
  uint32_t delays_version_ = 0;
  Micros step_us_ = kNever;  // at the last balancing
  Micros unfelt_us_ = 0;
  bool has_all_experts_ = false;
  uint32_t version_ = 1;
  Micros balance_at_ = 0;
  Micros even_out_at_;
  bool has_asked_for_work_ = false;
  std::minstd_rand random_;
};

}  // namespace moehub
