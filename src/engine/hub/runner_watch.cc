#include "engine/hub/runner_watch.h"

#include <algorithm>

#include "base/probe.h"
#include "engine/tuning.h"
#include "engine/waits.h"

namespace moehub {
namespace {

using Standing = RouteTable::Standing;

// Runners may be given up at the first sign of silence four times, and then once a second. Past that a
// silence must last four times as long, so a machine that often stalls for a moment does not keep streams
// moving.
constexpr Micros kBudgetPrice = kSecond;
constexpr Micros kBudget = 3 * kBudgetPrice;
// Well beyond what sets equally busy hosts apart.
constexpr Micros kLagRatio = 4;

}  // namespace

RunnerWatch::RunnerWatch(const EngineContext& context, RouteTable& routes)
    : context_(context),
      routes_(routes),
      least_silence_us_(Tuning(context.config, context.layout).least_silence_us) {}

void RunnerWatch::doubt(Address runner, Micros period, Micros now) {
  Watched& watched = runners_[runner];
  if (watched.owes_since == kNever && now >= watched.checked_at + period) check(runner, watched, now);
}

void RunnerWatch::check(Address runner, Watched& watched, Micros now) {
  context_.transport.send(runner, RunnerCheck{now});
  watched.checked_at = now;
  watched.owes_since = std::min(watched.owes_since, now);
  next_look_ = now;
}

void RunnerWatch::on_state(Address runner, const RunnerState& state, Micros now) {
  const Micros took = now - state.asked_at;
  const bool has_lagged = lag_us(runner) > 0;
  const bool may_lag =
      (has_lagged || routes_.standing(runner) == Standing::kSilent) && took > waits::kLeastLag;
  const bool lags = may_lag && is_outpaced(runner, state.asked_at, took);
  Watched& watched = runners_[runner];
  const Micros owed_since = std::exchange(watched.owes_since, kNever);
  // The checks of one that lags overlap, so the wait for its next answer is no round trip.
  if (owed_since != kNever && !lags) note_round_trip(has_lagged ? took : now - owed_since);
  watched.answered_at = now;
  watched.asked_at = state.asked_at;
  watched.took = took;
  watched.usually_takes.add(took);
  if (state.is_stuck) MOEHUB_PROBE("engine.runner_stuck");
  const Standing unless_stuck =
      !lags && now >= watched.silent_at + watched.probation ? Standing::kSound : Standing::kSilent;
  routes_.set_standing(runner, state.is_stuck ? Standing::kStuck : unless_stuck);
  next_look_ = now;
  if (!may_lag) return;
  // Its next answers need something recent to be compared with. Runners that are as slow are left alone.
  for (const Address other : routes_.runners()) {
    if (kLagRatio * runners_[other].took < took) doubt(other, waits::kUnsoundCheck, now);
  }
}

// Whether each of its spans has another holder that was asked no earlier, and answered far more quickly.
bool RunnerWatch::is_outpaced(Address runner, Micros asked_at, Micros took) const {
  const bool is_in_use = routes_.standing(runner) == Standing::kSound;
  for (PartId span = 0; span < context_.layout.spans.size(); ++span) {
    const auto is_quicker_holder = [&](const auto& entry) {
      const auto& [other, watched] = entry;
      // A moment's silence of the quick one must not bring the slow one back.
      const bool can_run = routes_.is_fit(other, span) ||
                           (routes_.standing(other) == Standing::kSilent && !routes_.is_gone(other, span));
      // One lucky answer is no reason to move streams.
      const Micros takes = std::max(watched.took, is_in_use ? watched.usually_takes.mean() : 0);
      return other != runner && can_run && watched.asked_at >= asked_at && kLagRatio * takes < took;
    };
    if (!routes_.is_gone(runner, span) && std::ranges::none_of(runners_, is_quicker_holder)) return false;
  }
  return true;
}

void RunnerWatch::note_round_trip(Micros took) {
  // Clipped, so that a stall does not teach us to expect stalls.
  round_trip_us_ = round_trip_us_ == 0
                       ? took
                       : round_trip_us_ + (std::min(took, 3 * round_trip_us_ + 8) - round_trip_us_) / 8;
}

void RunnerWatch::on_link_down(Address runner, Micros now) {
  if (routes_.standing(runner) == Standing::kUnlinked) return;
  routes_.set_standing(runner, Standing::kUnlinked);
  // The link may only have been reset.
  check(runner, runners_[runner], now);
}

Micros RunnerWatch::answered_at(Address runner) const {
  const auto found = runners_.find(runner);
  return found == runners_.end() ? 0 : found->second.answered_at;
}

Micros RunnerWatch::lag_us(Address runner) const {
  const auto found = runners_.find(runner);
  return found != runners_.end() && found->second.took > waits::kLeastLag ? found->second.took : 0;
}

void RunnerWatch::poll(Micros usual_silence_us, Micros now) {
  if (now < next_look_) return;
  const Micros usual_limit = std::max({usual_silence_us, 2 * round_trip_us_, least_silence_us_});
  const Micros common_limit = budget_spent_until_ - now < kBudget ? usual_limit : 4 * usual_limit;
  Micros next = kNever;
  for (auto& [runner, watched] : runners_) {
    if (!routes_.is_in_roster(runner)) {
      watched = {};
      continue;
    }
    const bool is_sound = routes_.standing(runner) == Standing::kSound;
    const Micros lag = lag_us(runner);
    if (!is_sound || lag > 0) {
      if (now >= watched.checked_at + waits::kUnsoundCheck) check(runner, watched, now);
      next = std::min(next, watched.checked_at + waits::kUnsoundCheck);
    }
    if (!is_sound || watched.owes_since == kNever) continue;
    // Holders that all lag must not fall silent by turns, and hand each batch to and fro.
    const Micros limit = std::max(common_limit, 2 * lag);
    if (now < watched.owes_since + limit) {
      next = std::min(next, watched.owes_since + limit);
    } else {
      MOEHUB_PROBE("engine.runner_silent");
      budget_spent_until_ = std::max(budget_spent_until_, now) + kBudgetPrice;
      const bool relapsed = now < watched.silent_at + watched.probation + waits::kRelapse;
      watched.probation =
          relapsed ? std::clamp(2 * watched.probation, waits::kUnsoundCheck, waits::kLongestProbation) : 0;
      watched.silent_at = now;
      routes_.set_standing(runner, Standing::kSilent);
      next = now;
    }
  }
  next_look_ = next;
}

}  // namespace moehub
