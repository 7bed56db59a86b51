#include "engine/hub/route_table.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <tuple>

#include "base/check.h"
#include "base/probe.h"
#include "engine/hub/even_runners.h"
#include "engine/hub/hub_stream.h"
#include "engine/hub/start_point.h"
#include "engine/tuning/costs.h"
#include "engine/tuning/routes.h"
#include "engine/tuning/waits.h"

namespace moehub {
namespace {

bool serves(const Holder& holder, PartId part) {
  return holds(holder.parts, part) || holds(holder.leaving, part);
}

}  // namespace

std::vector<size_t> deal_tracks(std::vector<uint32_t> quotas) {
  std::vector<size_t> holders(std::reduce(quotas.begin(), quotas.end()), SIZE_MAX);
  for (size_t track = 0; track < holders.size(); ++track) {
    if (const size_t own = track % quotas.size(); quotas[own] > 0) --quotas[holders[track] = own];
  }
  for (size_t& holder : holders) {
    if (holder == SIZE_MAX) --quotas[holder = std::ranges::max_element(quotas) - quotas.begin()];
  }
  return holders;
}

RouteTable::RouteTable(const EngineContext& context)
    : context_(context),
      places_(context.layout.spans.size()),
      tracks_(kLeastTracks),
      laggards_(context.delays),
      even_out_at_(context.tuning.has_crews ? 0 : kNever),
      random_(context.seed) {}

// A coordinator runs spans on its hub lanes, each for the streams of the same lane everywhere.
Lane RouteTable::own_lane() const {
  return context_.tuning.runs_at_hubs ? context_.transport.self().lane() : kControlLane;
}

void RouteTable::add_runners(const Holder& holder) {
  const bool are_hubs = context_.tuning.runs_at_hubs;
  const Lane last =
      std::max<Lane>(own_lane(), are_hubs ? kFirstHubLane + context_.settings.hub_lanes - 1 : 0);
  for (Lane lane = are_hubs ? kFirstHubLane : kControlLane; lane <= last; ++lane) {
    Runner& runner = by_address_[runners_.emplace_back(Address::of(holder.node, lane))];
    runner.holder = holder;
    runner.in_roster = true;
    runner.times.node = holder.node;
  }
}

void RouteTable::on_roster(const Roster& roster) {
  for (auto& [address, runner] : by_address_) {
    // Coming back into the roster outweighs a link that broke before.
    if (!std::exchange(runner.in_roster, false)) runner.standing = Standing::kSound;
  }
  holders_.clear();
  runners_.clear();
  const auto is_span = [this](PartId part) { return context_.layout.is_span(part); };
  for (const Holder& holder : roster.holders) {
    holders_.push_back(holder.node);
    if (std::ranges::any_of(holder.parts, is_span) || std::ranges::any_of(holder.leaving, is_span))
      add_runners(holder);
  }
  bool is_whole = true;
  for (PartId span = 0; span < places_.size(); ++span) is_whole &= update_places(span);
  if (!is_whole) runners_.clear();
  has_all_experts_ = true;
  for (PartId shard = places_.size(); shard < context_.layout.part_count(); ++shard) {
    has_all_experts_ &=
        std::ranges::any_of(roster.holders, [&](const Holder& holder) { return serves(holder, shard); });
  }
  list_candidates();
  deal_all();
}

// A silent holder is among them, so that a moment's silence does not bring a laggard back.
void RouteTable::list_candidates() {
  std::vector<std::vector<Address>> candidates(places_.size());
  for (PartId span = 0; span < places_.size(); ++span) {
    for (const Place& place : places_[span]) {
      const Runner& runner = by_address_.at(place.runner);
      if (runner.in_roster && runner.standing <= Standing::kSilent && holds(runner.holder.parts, span))
        candidates[span].push_back(place.runner);
    }
  }
  laggards_.set_holders(candidates);
}

Micros RouteTable::reach_us() const {
  Micros reach = 0;
  for (const Hop& hop : tracks_.front().route) reach = std::max(reach, context_.delays.of(hop.primary));
  return reach;
}

uint64_t RouteTable::steps_lost_at_laggards(const Route& route) const {
  Micros lost_us = 0;
  for (PartId span = 0; span < route.size() && !context_.layout.shards.empty(); ++span) {
    const Address runner = route[span].primary;
    if (!lags(runner, span)) continue;
    lost_us += context_.layout.spans[span].layer_count *
               std::max(context_.delays.of(runner), context_.delays.toll_of(runner).us());
  }
  return lost_us / step_us_;
}

void RouteTable::follow_delays(Micros now) {
  if (std::exchange(delays_version_, context_.delays.version()) == context_.delays.version()) return;
  if (laggards_.judge(unfelt_us_)) deal_all();
  if (!runners_.empty() && find_who_needs_detours(now)) deal_all();
}

// False if the span has no holder.
bool RouteTable::update_places(PartId span) {
  const auto holds_span = [&](Address address) {
    return address.lane() == own_lane() && is_holder(address, span);
  };
  std::vector<Place>& places = places_[span];
  for (const Address address : runners_) {
    if (!holds_span(address) || std::ranges::count(places, address, &Place::runner) > 0) continue;
    const auto vacant = std::ranges::find_if_not(places, holds_span, &Place::runner);
    (vacant == places.end() ? places.emplace_back() : *vacant) = {address};
    // Every hub then has the same order, and their batches share writes.
    std::ranges::sort(places, {}, &Place::runner);
  }
  tracks_.resize(std::max(
      tracks_.size(), (context_.tuning.is_paced ? kTracksPerPacedHolder : kTracksPerHolder) * places.size()));
  return std::ranges::any_of(places, holds_span, &Place::runner);
}

void RouteTable::set_standing(Address runner, Standing standing) {
  const auto found = by_address_.find(runner);
  if (found == by_address_.end() || std::exchange(found->second.standing, standing) == standing) return;
  list_candidates();
  deal_all();
}

void RouteTable::set_pace(Address runner, RunnerPace pace) {
  const auto found = by_address_.find(runner);
  if (found != by_address_.end() && std::exchange(found->second.pace, pace).expert_ns != pace.expert_ns)
    deal_all();
}

RouteTable::Standing RouteTable::standing(Address runner) const {
  const auto found = by_address_.find(runner);
  if (found == by_address_.end() || !found->second.in_roster) return Standing::kUnlinked;
  const Runner& it = found->second;
  return it.lags ? std::max(it.standing, Standing::kLagging) : it.standing;
}

bool RouteTable::is_holder(Address address, PartId span) const {
  const Runner& runner = by_address_.at(address);
  return runner.in_roster && serves(runner.holder, span);
}

bool RouteTable::lags(Address runner, PartId span) const {
  if (laggards_.lags(span, Address::of(runner.node(), own_lane()))) return true;
  const auto can_stand_in = [&](const Place& place) {
    const Runner& other = by_address_.at(place.runner);
    return !other.holder.has_bad_links && other.standing == Standing::kSound && other.in_roster &&
           holds(other.holder.parts, span) && !laggards_.lags(span, place.runner);
  };
  return is_in_roster(runner) && by_address_.at(runner).holder.has_bad_links && span < places_.size() &&
         std::ranges::any_of(places_[span], can_stand_in);
}

bool RouteTable::is_gone(Address runner, PartId span) const {
  return standing(runner) == Standing::kUnlinked || !is_holder(runner, span);
}

bool RouteTable::is_fit(Address runner, PartId span) const {
  return standing(runner) == Standing::kSound && holds(by_address_.at(runner).holder.parts, span) &&
         !lags(runner, span);
}

bool RouteTable::is_dead_end(Address runner, PartId span) const {
  return standing(runner) == Standing::kStuck && has_all_experts_ &&
         std::ranges::any_of(places_[span], [&](const Place& other) {
           return standing(other.runner) <= Standing::kLagging && is_holder(other.runner, span);
         });
}

uint32_t RouteTable::join() {
  // Among equal tracks, one whose holders have the fewest. The random start keeps hubs from choosing alike.
  const size_t holders = std::max<size_t>(1, places_.front().size());
  std::vector<uint32_t> by_holder(holders);
  for (size_t track = 0; track < tracks_.size(); ++track)
    by_holder[track % holders] += tracks_[track].streams;
  const auto load = [&](size_t track) {
    return std::pair(tracks_[track].streams, by_holder[track % holders]);
  };
  size_t best = random_() % tracks_.size();
  for (size_t track = 0; track < tracks_.size(); ++track) {
    if (load(track) < load(best)) best = track;
  }
  ++tracks_[best].streams;
  return best;
}

Route RouteTable::quickest(uint32_t track) const {
  Route route = wanted(track);
  const auto is_busy = [&](Address it) {
    return standing(it) == Standing::kSound && by_address_.at(it).pace.is_busy;
  };
  if (std::ranges::any_of(runners_, is_busy)) return route;
  const auto pace = [&](Address runner) {
    const uint32_t expert_ns = by_address_.at(runner).pace.expert_ns;
    return expert_ns == 0 ? UINT32_MAX : expert_ns;
  };
  for (PartId span = 0; span < route.size(); ++span) {
    for (const Place& place : places_[span]) {
      if (is_fit(place.runner, span) && pace(place.runner) < pace(route[span].primary))
        route[span] = hop_run_by(place.runner, wanted(track)[span]);
    }
  }
  return route;
}

std::vector<Address> RouteTable::best_holders(uint32_t track, PartId span) const {
  const Hop& hop = wanted(track)[span];
  std::vector<Address> holders;
  const auto add = [&](Address runner) {
    const bool is_as_fit =
        is_fit(runner, span) == is_fit(hop.primary, span) && standing(runner) == standing(hop.primary);
    const bool lags_a_little = standing(runner) <= Standing::kLagging && lags(runner, span) &&
                               context_.delays.of(runner) < waits::kLongestDelayForRoom;
    if (!is_gone(runner, span) && (is_as_fit || lags_a_little) && std::ranges::count(holders, runner) == 0)
      holders.push_back(runner);
  };
  for (const Address runner : {hop.primary, hop.mirrors[0], hop.mirrors[1]}) add(runner);
  for (const Place& place : places_[span]) add(place.runner);
  return holders;
}

// As they have measured them if all have, else as in the cluster file.
std::vector<double> RouteTable::speeds_of(const std::vector<Place*>& places) const {
  const auto pace = [&](const Place* place) -> uint64_t {
    return by_address_.at(place->runner).pace.expert_ns;
  };
  const uint64_t least = pace(std::ranges::min(places, {}, pace));
  std::vector<double> speeds;
  speeds.reserve(places.size());
  for (const Place* place : places) {
    speeds.push_back(least == 0 ? std::max(by_address_.at(place->runner).holder.speed, 1U)
                                : std::pow(std::min(pace(place), kMostPaceRatio * least), -kPaceExponent));
  }
  return speeds;
}

// The fittest kind of holder shares the tracks, by speed and then by the time that their steps take.
void RouteTable::set_quotas(PartId span) {
  std::vector<Place>& places = places_[span];
  const auto fitness = [&](const Place& place) {
    const Address runner = place.runner;
    return std::tuple(is_holder(runner, span), !lags(runner, span), standing(runner) == Standing::kSound,
                      !is_gone(runner, span), is_fit(runner, span), place.rests_until == 0,
                      !place.needs_detours, runner == context_.transport.self());
  };
  const auto best = fitness(std::ranges::max(places, {}, fitness));
  std::vector<Place*> sharing;
  for (Place& place : places) {
    place.quota = 0;
    if (fitness(place) == best) sharing.push_back(&place);
  }
  const std::vector<double> speeds = speeds_of(sharing);
  const auto load_with_one_more = [&](Place* const& place) {
    return (static_cast<double>(place->quota) + 0.5 - place->extra_tracks) / speeds[&place - sharing.data()];
  };
  for (size_t track = 0; track < tracks_.size(); ++track)
    ++(*std::ranges::min_element(sharing, {}, load_with_one_more))->quota;
}

// Mirrors follow the track's own holder, whoever runs it, so that moving a track moves no copy.
Hop RouteTable::hop_for(PartId span, size_t track, Address primary) const {
  const std::vector<Place>& places = places_[span];
  const uint32_t machine = by_address_.at(primary).holder.machine;
  Hop hop{primary};
  // Where the runners are a group's three coordinators, losing two stops it anyway.
  const bool spare_is_futile = context_.tuning.runs_at_hubs && places.size() <= 3;
  const size_t most_mirrors = spare_is_futile ? 1 : context_.settings.cache_copies - 1;
  std::vector<Address> others;
  for (size_t step = 0; step < places.size(); ++step) {
    const Address runner = places[(track + step) % places.size()].runner;
    if (runner != primary && !is_gone(runner, span) && holds(by_address_.at(runner).holder.parts, span))
      others.push_back(runner);
  }
  std::ranges::stable_sort(others, {}, [&](Address runner) {
    return std::pair(by_address_.at(runner).holder.machine == machine, lags(runner, span));
  });
  std::copy_n(others.begin(), std::min(others.size(), most_mirrors), hop.mirrors.begin());
  return hop;
}

void RouteTable::deal(PartId span) {
  set_quotas(span);
  std::vector<uint32_t> quotas;
  for (const Place& place : places_[span]) quotas.push_back(place.quota);
  const std::vector<size_t> holders = deal_tracks(std::move(quotas));
  MOEHUB_CHECK(holders.size() == tracks_.size());
  for (size_t track = 0; track < tracks_.size(); ++track) {
    tracks_[track].route.resize(places_.size());
    Address& evened_to = tracks_[track].evened_to;
    if (evened_to && !takes_tracks(evened_to)) evened_to = {};
    tracks_[track].route[span] =
        hop_for(span, track, evened_to ? evened_to : places_[span][holders[track]].runner);
  }
}

void RouteTable::deal_all() {
  ++version_;
  for (auto& [address, runner] : by_address_) {
    const auto lags_in = [&, holder = address](PartId part) { return lags(holder, part); };
    const auto is_quick_span = [&](PartId part) { return context_.layout.is_span(part) && !lags_in(part); };
    const std::vector<PartId>& parts = runner.holder.parts;
    runner.lags = std::ranges::any_of(parts, lags_in) && std::ranges::none_of(parts, is_quick_span);
  }
  for (PartId span = 0; span < places_.size() && !runners_.empty(); ++span) deal(span);
}

void RouteTable::observe(const Route& route, const std::vector<HopTime>& times, uint32_t steps,
                         Micros wire_us, Micros step_us, Micros now) {
  for (PartId span = 0; span < route.size(); ++span) {
    RunnerTimes& totals = by_address_.at(route[span].primary).times;
    totals.steps += steps;
    totals.queue_us += uint64_t{times[span].queue_us} * steps;
    totals.compute_us += uint64_t{times[span].compute_us} * steps;
    const auto place = std::ranges::find(places_[span], route[span].primary, &Place::runner);
    if (place == places_[span].end()) continue;
    // A slow link cannot be told from the others of its route, so all of its runners answer for it.
    place->total_us += (wire_us + times[span].queue_us + times[span].compute_us) * steps;
    place->total_inside_us += (Micros{times[span].queue_us} + times[span].compute_us) * steps;
    place->steps += steps;
  }
  if (now < balance_at_) return;
  const Micros exchanges = std::ssize(route) + (context_.layout.shards.empty() ? 0 : context_.config.layers);
  step_us_ = std::max<Micros>(step_us, 1);
  unfelt_us_ = unfelt_delay(step_us, exchanges);
  // At random, so that the hubs, which cannot see each other, do not overshoot together.
  const Micros period = std::max(waits::kLeastBalancingPeriod, 6 * step_us);
  balance_at_ = now + period + static_cast<Micros>(random_() % period);
  bool moved = false;
  for (std::vector<Place>& places : places_) {
    moved |= balance(places, step_us);
    moved |= rest_the_slowest(places, step_us, now);
  }
  if (moved) deal_all();
}

bool RouteTable::takes_tracks(Address runner) const {
  const auto place = std::ranges::find(places_.front(), runner, &Place::runner);
  return place != places_.front().end() && place->quota > 0 && is_fit(runner, 0);
}

void RouteTable::even_out(const HubStreams& streams, Micros step_us, Micros now) {
  if (now < even_out_at_ || step_us == 0 || streams.size() == 0 || runners_.empty()) return;
  has_asked_for_work_ = !has_asked_for_work_;
  if (has_asked_for_work_) {
    for (const Address runner : runners_) context_.transport.send(runner, RunnerCheck{now});
    even_out_at_ = now + step_us / 8;
    return;
  }
  const Micros period = kStepsBetweenEvenings * step_us;
  even_out_at_ = now + period + static_cast<Micros>(random_() % period);
  hand_tracks_on(streams, step_us);
}

void RouteTable::hand_tracks_on(const HubStreams& streams, Micros step_us) {
  std::map<Address, RunnerPace> paces;
  for (const Address runner : runners_) {
    if (takes_tracks(runner)) paces[runner] = by_address_.at(runner).pace;
  }
  std::vector<TrackWork> works;
  works.reserve(tracks_.size());
  for (const Track& track : tracks_) {
    const Hop& hop = track.route.front();
    works.push_back({0, hop.primary, {hop.mirrors.begin(), hop.mirrors.end()}});
  }
  streams.for_each([&](const HubStream& stream) {
    TrackWork& track = works[stream.track];
    if (stream.decoding && !stream.route.empty() && stream.route.front().primary == track.runner)
      track.work += dense_work_at(context_.config, stream.confirmed);
  });
  even_runners(works, paces, step_us);
  bool moved = false;
  for (size_t track = 0; track < tracks_.size(); ++track) {
    if (works[track].runner == wanted(track).front().primary) continue;
    MOEHUB_PROBE("engine.track_evened");
    tracks_[track].evened_to = works[track].runner;
    moved = true;
  }
  if (moved) deal_all();
}

// Moves one track from the slowest holder to the quickest if that would be felt, or else one back.
bool RouteTable::balance(std::vector<Place>& places, Micros step_us) {
  std::vector<Place*> running;
  for (Place& place : places) {
    // One that gets no steps looks ever quicker, so in time it is tried again.
    place.cost_us = place.steps == 0 ? place.cost_us / 2 : place.total_us / place.steps;
    place.inside_us = place.steps == 0 ? 0 : place.total_inside_us / place.steps;
    place.total_us = place.total_inside_us = place.steps = 0;
    if (place.quota > 0) running.push_back(&place);
  }
  if (running.size() < 2) return false;
  auto [to, from] = std::ranges::minmax(running, {}, &Place::cost_us);
  const bool is_felt = to->cost_us > 0 && from->cost_us - to->cost_us > step_us / 8 + kNegligibleUs;
  if (!is_felt || from->quota == 1) {
    const auto [fewest, most] = std::ranges::minmax(running, {}, &Place::extra_tracks);
    if (most->extra_tracks - fewest->extra_tracks < 2 || fewest->cost_us > most->cost_us + step_us / 32)
      return false;
    std::tie(to, from) = std::pair(fewest, most);
  }
  MOEHUB_PROBE("engine.track_moved");
  --from->extra_tracks;
  ++to->extra_tracks;
  return true;
}

bool RouteTable::find_who_needs_detours(Micros now) {
  bool changed = false;
  for (PartId span = 0; span + 1 < places_.size(); ++span) {
    for (Place& place : places_[span]) {
      if (!is_fit(place.runner, span)) continue;
      // A link is measured only once it is asked about. So one slow link has all the others asked at once.
      bool has_slow_link = false;
      bool needs = true;
      for (const Place& next : places_[span + 1]) {
        if (next.quota == 0) continue;
        const bool is_slow = context_.delays.is_quicker_through_here(place.runner, next.runner, now);
        has_slow_link |= is_slow;
        needs &= is_slow;
        if (!has_slow_link) break;
      }
      changed |= std::exchange(place.needs_detours, needs) != needs;
    }
  }
  return changed;
}

// For a runner that computes slowly or is far from its experts. TrialSteps brings it back.
bool RouteTable::rest_the_slowest(std::vector<Place>& places, Micros step_us, Micros now) {
  Micros quickest = kNever;
  for (const Place& place : places) {
    if (place.inside_us > 0 && place.quota > 1) quickest = std::min(quickest, place.inside_us);
  }
  if (quickest == kNever) return false;
  bool changed = false;
  for (Place& place : places) {
    place.quick_us = quickest * 3 / 2 + step_us / 4;
    if (place.rests_until == 0 && place.inside_us > 0) {
      const bool is_slow = place.quota == 1 && is_far_slower(place.inside_us, quickest, false, step_us / 2);
      place.strikes = is_slow ? place.strikes + 1 : 0;
      if (place.strikes < kStrikesBeforeRest) continue;
      MOEHUB_PROBE("engine.runner_rested");
      place.rests_until =
          now + (waits::kFirstRest << std::min(place.strikes - kStrikesBeforeRest, kMostRestDoublings));
      changed = true;
    }
  }
  return changed;
}

std::vector<RouteTable::Resting> RouteTable::ready_for_trial(Micros now) const {
  uint32_t rows = 0;
  for (const Track& track : tracks_) rows = std::clamp(track.streams, rows, kMostRepeatedRows);
  std::vector<Resting> resting;
  for (PartId span = 0; span < places_.size() && rows > 0; ++span) {
    for (const Place& place : places_[span]) {
      if (place.rests_until != 0 && now >= place.rests_until && is_fit(place.runner, span))
        resting.push_back({place.runner, span, rows, place.quick_us});
    }
  }
  return resting;
}

void RouteTable::end_rest(const Resting& resting) {
  for (Place& place : places_[resting.span]) {
    if (place.runner == resting.runner) place.rests_until = 0;
  }
  deal_all();
}

std::vector<RunnerTimes> RouteTable::times() const {
  std::vector<RunnerTimes> times;
  for (const auto& [address, runner] : by_address_) {
    // A node is avoided if all its lanes are, and other lanes are never wanted.
    bool avoided =
        address.lane() != own_lane() || (runner.in_roster && standing(address) != Standing::kSound);
    for (const std::vector<Place>& places : places_) {
      const auto place = std::ranges::find(places, address, &Place::runner);
      if (place == places.end()) continue;
      avoided |= place->rests_until != 0 ||
                 (place->quota > 0 && -place->extra_tracks > static_cast<int>(place->quota));
    }
    times.emplace_back(runner.times).avoided = avoided;
  }
  return times;
}

}  // namespace moehub
