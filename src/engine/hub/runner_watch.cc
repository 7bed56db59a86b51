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
  routes_.watch_delays(now);
  context_.transport.send(runner, RunnerCheck{now});
  watched.checked_at = now;
  watched.owes_since = std::min(watched.owes_since, now);
  next_look_ = now;
}

void RunnerWatch::on_state(Address runner, const RunnerState& state, Micros now) {
  Watched& watched = runners_[runner];
  if (std::exchange(watched.owes_since, kNever) != kNever && routes_.standing(runner) != Standing::kLagging)
    note_round_trip(now - state.asked_at);
  if (routes_.standing(runner) == Standing::kSilent) context_.delays.add_sample(runner, state.asked_at);
  watched.answered_at = now;
  if (state.is_stuck) MOEHUB_PROBE("engine.runner_stuck");
  const Standing unless_stuck =
      now >= watched.silent_at + watched.probation ? Standing::kSound : Standing::kSilent;
  routes_.set_standing(runner, state.is_stuck ? Standing::kStuck : unless_stuck);
  next_look_ = now;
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

void RunnerWatch::poll(Micros usual_silence_us, Micros now) {
  routes_.follow_delays(now);
  if (now < next_look_) return;
  const Micros usual_limit = std::max({usual_silence_us, 2 * round_trip_us_, least_silence_us_});
  const Micros common_limit = budget_spent_until_ - now < kBudget ? usual_limit : 4 * usual_limit;
  Micros next = kNever;
  for (auto& [runner, watched] : runners_) {
    if (!routes_.is_in_roster(runner)) {
      watched = {};
      continue;
    }
    const bool answers = routes_.standing(runner) <= Standing::kLagging;
    if (!answers) {
      if (now >= watched.checked_at + waits::kUnsoundCheck) check(runner, watched, now);
      next = std::min(next, watched.checked_at + waits::kUnsoundCheck);
    }
    if (!answers || watched.owes_since == kNever) continue;
    // Holders that all lag must not fall silent by turns, and hand each batch to and fro.
    const LinkDelays::Reading delay = context_.delays.read(runner);
    const Micros limit = std::max({common_limit, 2 * delay.steady, 2 * delay.lately});
    if (now < watched.owes_since + limit) {
      next = std::min(next, watched.owes_since + limit);
    } else {
      MOEHUB_PROBE("engine.runner_silent");
      budget_spent_until_ = std::max(budget_spent_until_, now) + kBudgetPrice;
      const bool relapsed = now < watched.silent_at + watched.probation + waits::kRelapse;
      watched.probation =
          relapsed ? std::clamp(2 * watched.probation, waits::kUnsoundCheck, waits::kLongestProbation) : 0;
      watched.silent_at = now;
      context_.delays.probe_all_now();
      routes_.set_standing(runner, Standing::kSilent);
      next = now;
    }
  }
  next_look_ = next;
}

}  // namespace moehub
