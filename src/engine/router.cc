#include "engine/router.h"

#include <algorithm>
#include <tuple>

#include "base/probe.h"
#include "engine/tuning.h"

namespace moehub {
namespace {

constexpr Micros kCostSmoothing = 64;
// One stream at a time, so that the hubs, which cannot see each other, do not overshoot together.
constexpr Micros kMoveInterval = 20 * kMillisecond;
// For this many times the patience, a runner that has joined takes over standbys.
constexpr Micros kNewcomerPatiences = 100;
constexpr Micros kNegligibleUs = 100;

}  // namespace

// A runner that gets no steps looks ever cheaper, so in time it is tried again with a stream or two.
Micros Router::cost(const Runner& runner, Micros now) const {
  const Micros half_life = 2 * patience_us_;
  return runner.cost_us >> std::min<Micros>((now - runner.cost_seen_at) / half_life, 32);
}

Router::Router(const EngineContext& context)
    : context_(context),
      patience_us_(Tuning(context.config).patience_us),
      staying_(context.layout.spans.size()),
      random_(context.seed) {}

void Router::on_roster(const Roster& roster) {
  // A coordinator runs spans on its hub lanes, each for the streams of the same lane everywhere.
  const Lane lane =
      context_.layout.kind == LayoutKind::kPerLayer ? context_.transport.self().lane() : kControlLane;
  for (auto& [address, runner] : by_address_) {
    if (std::exchange(runner.in_roster, false)) continue;
    // Coming back into the roster outweighs a link that broke before.
    runner.down_until = 0;
    runner.holder.parts.clear();
  }
  for (auto& candidates : staying_) candidates.clear();
  runners_.clear();
  std::vector<bool> covered(staying_.size());
  for (const Holder& holder : roster.holders) {
    const Address address = Address::of(holder.node, lane);
    bool runs_a_span = false;
    for (PartId span = 0; span < staying_.size(); ++span) {
      if (holds(holder.parts, span)) staying_[span].push_back({address});
      if (holds(holder.parts, span) || holds(holder.leaving, span)) covered[span] = runs_a_span = true;
    }
    if (!runs_a_span) continue;
    Runner& runner = by_address_[address];
    if (runner.holder.parts != holder.parts) runner.joined_at = context_.clock.now();
    runner.holder = holder;
    runner.in_roster = true;
    runner.times.node = holder.node;
    runners_.push_back(address);
  }
  if (std::ranges::count(covered, false) > 0) runners_.clear();
}

void Router::on_link_down(Address runner, Micros now) {
  if (!by_address_.contains(runner)) return;
  by_address_[runner].down_until = now + 5 * patience_us_;
  // Its streams leave now, and must come back.
  if (context_.one_busy_copy) by_address_[runner].joined_at = now;
}

void Router::heard_from(Address runner) {
  if (by_address_.contains(runner)) by_address_[runner].down_until = 0;
}

void Router::observe(const Route& route, Micros now) {
  for (const Hop& hop : route) {
    const auto found = by_address_.find(hop.primary);
    if (found == by_address_.end()) continue;
    Runner& runner = found->second;
    ++runner.times.steps;
    runner.times.hedged_steps += hop.hedged;
    runner.times.queue_us += hop.queue_us;
    runner.times.compute_us += hop.compute_us;
    // A hedged step shows only what the standby took; the primary would have taken longer.
    const Micros took = (Micros{hop.queue_us} + hop.compute_us) * (hop.hedged ? 3 : 1);
    runner.cost_us = cost(runner, now);
    runner.cost_us += (took - runner.cost_us) / kCostSmoothing;
    runner.cost_seen_at = now;
  }
}

bool Router::is_gone(Address runner, PartId span, Micros now) const {
  const auto found = by_address_.find(runner);
  if (found == by_address_.end() || !found->second.in_roster || now < found->second.down_until) return true;
  return !holds(found->second.holder.parts, span) && !holds(found->second.holder.leaving, span);
}

bool Router::is_staying(Address runner, PartId span, Micros now) const {
  return !is_gone(runner, span, now) && holds(by_address_.at(runner).holder.parts, span);
}

bool Router::is_slow(const Runner& runner, PartId span, Micros now) const {
  if (context_.one_busy_copy) return false;
  return std::ranges::any_of(staying_[span], [&](const Candidate& candidate) {
    const Runner& other = by_address_.at(candidate.address);
    return other.primaries > 0 && cost(runner, now) > 2 * cost(other, now) + 5 * kNegligibleUs;
  });
}

// For a standby if `primary` is given, else for a primary.
Address Router::best(PartId span, const std::vector<Candidate>& candidates, Address primary, Micros now) {
  Address best;
  std::tuple<bool, bool, int, bool, bool, uint64_t> best_rank;
  for (const auto& [address, rank] : candidates) {
    if (address == primary || (primary && !is_staying(address, span, now))) continue;
    const Runner& runner = by_address_.at(address);
    const bool shares_machine = primary && runner.holder.machine == by_address_.at(primary).holder.machine;
    const uint64_t streams = primary ? runner.standbys : runner.primaries;
    const uint64_t load = (streams * 1024 + random_() % 1024) * 100 / std::max(runner.holder.speed, 1U);
    const std::tuple full_rank(shares_machine, address != context_.transport.self(), rank,
                               !is_staying(address, span, now), is_slow(runner, span, now),
                               context_.one_busy_copy ? address.node() : load);
    if (!best || full_rank < best_rank) std::tie(best, best_rank) = std::tie(address, full_rank);
  }
  return best;
}

Hop Router::choose_hop(PartId span, const std::vector<Candidate>& primaries,
                       const std::vector<Candidate>& standbys, Micros now) {
  Hop hop{best(span, primaries, {}, now)};
  hop.standby = best(span, standbys, hop.primary, now);
  count(hop, 1);
  return hop;
}

void Router::forget(const Route& route) {
  for (const Hop& hop : route) count(hop, -1);
}

bool Router::revise(Route& route, Micros now, std::vector<Address>& dropped) {
  for (PartId span = 0; span < route.size(); ++span) {
    Hop& hop = route[span];
    Hop revised = hop;
    if (hop.mirrored && !is_gone(hop.standby, span, now) && should_swap(hop, span, now)) {
      MOEHUB_PROBE("engine.stream_moved");
      revised = {hop.standby, hop.primary};
    }
    if (is_gone(revised.primary, span, now)) return false;
    if (!is_staying(revised.standby, span, now)) {
      if (revised.standby) dropped.push_back(revised.standby);
      revised = {revised.primary, best(span, staying_[span], revised.primary, now)};
    } else if (const Address newcomer = newcomer_for(revised, span, now)) {
      MOEHUB_PROBE("engine.standby_moved");
      dropped.push_back(revised.standby);
      revised = {revised.primary, newcomer};
    }
    if (revised.primary == hop.primary && revised.standby == hop.standby) continue;
    count(hop, -1);
    hop = revised;
    count(hop, 1);
  }
  return true;
}

bool Router::should_swap(const Hop& hop, PartId span, Micros now) {
  if (is_gone(hop.primary, span, now)) return true;
  if (!is_staying(hop.standby, span, now)) return false;
  if (!is_staying(hop.primary, span, now) || hop.standby == context_.transport.self()) return true;
  if (context_.one_busy_copy) return hop.standby.node() < hop.primary.node();
  Runner& primary = by_address_.at(hop.primary);
  Runner& standby = by_address_.at(hop.standby);
  if (hop.primary == context_.transport.self() || now < primary.next_move_at) return false;
  const Micros here = cost(primary, now);
  const Micros there = cost(standby, now);
  const bool evens_the_load = uint64_t{primary.primaries - 1} * standby.holder.speed >=
                              uint64_t{standby.primaries + 1} * primary.holder.speed;
  if (here <= there * 8 / 7 + 2 * kNegligibleUs && !(evens_the_load && there <= here + kNegligibleUs))
    return false;
  primary.next_move_at = now + std::max(kMoveInterval, 2 * primary.cost_us);
  return true;
}

// A swap needs a mirror, so a spare or a restarted worker would otherwise get only new streams. A stream has
// no mirror while the new one catches up, so they go one at a time, and only until the newcomer has most of
// its share.
Address Router::newcomer_for(const Hop& hop, PartId span, Micros now) {
  if (!hop.mirrored) return {};
  const auto copies = [](const Runner& runner) { return uint64_t{runner.primaries} + runner.standbys; };
  for (const auto& [address, rank] : staying_[span]) {
    if (address == hop.primary || address == hop.standby || hop.standby == context_.transport.self())
      continue;
    Runner& runner = by_address_.at(address);
    if (now > runner.joined_at + kNewcomerPatiences * patience_us_ || now < runner.next_standby_at) continue;
    const Runner& standby = by_address_.at(hop.standby);
    const bool is_short =
        context_.one_busy_copy
            ? address.node() < std::min(hop.primary.node(), hop.standby.node())
            : (copies(runner) + 4) * 3 * standby.holder.speed < copies(standby) * 2 * runner.holder.speed;
    if (!is_short || runner.holder.machine == by_address_.at(hop.primary).holder.machine ||
        is_gone(address, span, now)) {
      continue;
    }
    runner.next_standby_at = now + patience_us_ / 10;
    return address;
  }
  return {};
}

void Router::count(const Hop& hop, int change) {
  by_address_.at(hop.primary).primaries += change;
  if (hop.standby) by_address_.at(hop.standby).standbys += change;
}

std::vector<RunnerTimes> Router::times(Micros now) const {
  std::vector<RunnerTimes> times;
  for (const auto& [address, runner] : by_address_) {
    times.push_back(runner.times);
    times.back().avoided = std::ranges::any_of(runner.holder.parts, [&, &runner = runner](PartId part) {
      return context_.layout.is_span(part) && is_slow(runner, part, now);
    });
  }
  return times;
}

}  // namespace moehub
