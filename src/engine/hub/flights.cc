#include "engine/hub/flights.h"

#include <random>

#include "base/check.h"
#include "base/probe.h"
#include "engine/experts/ticks.h"
#include "engine/tuning/waits.h"

namespace moehub {
namespace {

// Leaves a serial for each lap that a batch can go under permits.
constexpr uint64_t kSerialStride = 1 << 24;

}  // namespace

Flights::Flights(const EngineContext& context, RouteTable& routes, RunnerWatch& watch, OnGivenUp on_given_up)
    : context_(context),
      routes_(routes),
      watch_(watch),
      on_given_up_(std::move(on_given_up)),
      next_serial_(context.first_serial()) {}

uint64_t Flights::add(Flight flight) {
  MOEHUB_CHECK(flight.route.size() == context_.layout.spans.size() && !flight.streams.empty());
  routes_.watch_delays(flight.sent_at);
  flight.seen_at = flight.sent_at;
  flight.needs_laggard = std::ranges::any_of(flight.route, [this](const Hop& hop) {
    return routes_.standing(hop.primary) == RouteTable::Standing::kLagging;
  });
  next_look_ = std::min(next_look_, late_at(flight));
  const uint64_t serial = flight.lap_serial != 0 ? flight.lap_serial : next_serial_ += kSerialStride;
  flights_.emplace_hint(flights_.end(), serial, std::move(flight));
  return serial;
}

std::optional<Flight> Flights::land(const BatchDone& done, Micros now) {
  auto entry = flights_.extract(done.serial);
  if (!entry) return std::nullopt;
  Flight& flight = entry.mapped();
  if (done.times.size() == flight.route.size()) {
    Micros wire_us = now - flight.sent_at;
    for (const HopTime& time : done.times) wire_us -= Micros{time.queue_us} + time.compute_us;
    wire_us = std::max<Micros>(wire_us, 0);
    if (flight.lap_serial == 0) wire_time_.add(wire_us);
    if (flight.decoding) {
      decoding_time_.add(now - flight.sent_at);
      routes_.observe(flight.route, done.times, done.steps.size(), wire_us, step_us(), now);
    }
  }
  return std::move(flight);
}

void Flights::note_seen(const std::vector<uint64_t>& serials, Micros now) {
  for (const uint64_t serial : serials) {
    if (const auto found = flights_.find(serial); found != flights_.end()) found->second.seen_at = now;
  }
}

// A check crosses two of a route's links. Moving streams costs about a step, so much less is waited out.
Micros Flights::usual_silence_us() const {
  const auto links = static_cast<Micros>(context_.layout.spans.size() + 1);
  // In step, streams that move early enough still join the next round.
  const Micros waited_out = context_.layout.in_step ? std::max(step_us() / 5, 2 * patience()) : step_us() / 2;
  return std::max(wire_time_.limit() - wire_us() + 2 * wire_us() / links, waited_out);
}

// As the workers in step have with each other.
Micros Flights::patience() const {
  return Patience::for_layers_of(step_us() / context_.config.layers, context_.tuning.time_to_ask);
}

// Where layers are very slow, more checks would only take their time.
Micros Flights::check_period() const {
  const bool is_one_stage = context_.layout.in_step && context_.layout.spans.size() == 1;
  return std::max(waits::kLatestCheck, is_one_stage ? patience() : 0);
}

// Pieces queue behind each other and behind decoding, and nobody sees one come a little late.
Micros Flights::late_at(const Flight& flight) const {
  return flight.sent_at + std::min(decoding_time_.limit(), check_period()) +
         (flight.decoding ? 0 : waits::kLatestCheck);
}

bool Flights::must_leave_its_route(const Flight& flight, Micros now) {
  for (PartId span = 0; span < flight.route.size(); ++span) {
    const Hop& hop = flight.route[span];
    if (routes_.is_gone(hop.primary, span)) {
      MOEHUB_PROBE("engine.runner_lost");
      return true;
    }
    // A move takes two round trips, so the batch gets as long. Else holders that all lag would swap batches.
    const auto takes_over = [&](Address mirror) {
      return routes_.is_fit(mirror, span) &&
             now - flight.sent_at >= 2 * context_.delays.read(mirror).at_worst();
    };
    // With remote experts, a step at a laggard pays its delay in every layer.
    const RouteTable::Standing standing = routes_.standing(hop.primary);
    const bool is_slow = standing == RouteTable::Standing::kSilent ||
                         (standing == RouteTable::Standing::kLagging && !flight.needs_laggard);
    if (routes_.is_dead_end(hop.primary, span) || (is_slow && std::ranges::any_of(hop.mirrors, takes_over))) {
      MOEHUB_PROBE("engine.step_hedged");
      routes_.note_hedged(hop.primary, flight.decoding ? flight.streams.size() : 0);
      return true;
    }
  }
  return false;
}

bool Flights::is_lost(const Flight& flight, Micros now) const {
  // A batch that is given up is never timed, so only the checks can tell that the links have become slow.
  const Micros by_checks = watch_.round_trip_us() * static_cast<Micros>(flight.route.size() + 1) / 2;
  // Those are averages, in which quick runners hide the ones that lag.
  Micros lag_us = 0;
  for (const Hop& hop : flight.route) lag_us += context_.delays.read(hop.primary).at_worst();
  const Micros wait = waits::until_lost(std::max({wire_us(), by_checks, lag_us}), flight.losses,
                                        context_.settings.stall_timeout);
  return now >= flight.seen_at + wait && std::ranges::all_of(flight.route, [&](const Hop& hop) {
           return watch_.answered_at(hop.primary) >= flight.seen_at + wait / 2;
         });
}

void Flights::poll(Micros now) {
  const bool routes_changed = routes_.has_changed_since(routes_version_);
  if (!routes_changed && now < next_look_) return;
  next_look_ = kNever;
  for (auto next = flights_.begin(); next != flights_.end();) {
    const auto entry = next++;
    const Flight& flight = entry->second;
    const bool is_late = now >= late_at(flight);
    const bool lost = is_late && is_lost(flight, now);
    if (lost || ((routes_changed || is_late) && must_leave_its_route(flight, now))) {
      on_given_up_(flights_.extract(entry).mapped(), lost);
    } else if (is_late) {
      // Ever less often, but several times before it could count as lost.
      const Micros period = std::clamp((now - flight.sent_at) / 2, kMillisecond, check_period());
      for (const Hop& hop : flight.route) watch_.doubt(hop.primary, period, now);
      next_look_ = std::min(next_look_, now + period);
    } else {
      next_look_ = std::min(next_look_, late_at(flight));
    }
  }
}

}  // namespace moehub
