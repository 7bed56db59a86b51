#include "engine/hub/runner_watch.h"

#include <algorithm>

#include "base/probe.h"
#include "engine/tuning/waits.h"

namespace moehub {
namespace {

using Standing = RouteTable::Standing;

constexpr Probation::Terms kTerms{
    .relapse = waits::kRelapse, .first = waits::kUnsoundCheck, .longest = waits::kLongestProbation};

}  // namespace

RunnerWatch::RunnerWatch(const EngineContext& context, RouteTable& routes)
    : context_(context), routes_(routes) {}

void RunnerWatch::doubt(Address runner, Micros period, Micros now) {
  Watched& watched = runners_[runner];
  if (!watched.silence.was_asked() && now >= watched.checked_at + period) check(runner, watched, now);
}

void RunnerWatch::check(Address runner, Watched& watched, Micros now) {
  routes_.watch_delays(now);
  context_.transport.send(runner, RunnerCheck{now});
  watched.checked_at = now;
  watched.silence.note_asked(now);
  next_look_ = now;
}

void RunnerWatch::on_state(Address runner, const RunnerState& state, Micros now) {
  Watched& watched = runners_[runner];
  if (watched.silence.was_asked() && routes_.standing(runner) != Standing::kLagging)
    note_round_trip(now - state.asked_at);
  if (routes_.standing(runner) == Standing::kSilent) context_.delays.add_sample(runner, state.asked_at);
  watched.silence.heard(now, false);
  watched.answered_at = now;
  if (state.is_stuck) MOEHUB_PROBE("engine.runner_stuck");
  const Standing unless_stuck = watched.probation.is_over(now) ? Standing::kSound : Standing::kSilent;
  routes_.set_standing(runner, state.is_stuck ? Standing::kStuck : unless_stuck);
  next_look_ = now;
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
  budget_.earn(now - std::exchange(looked_at_, now));
  const Micros common_limit =
      budget_.stretch(std::max({usual_silence_us, 2 * round_trip_us(), context_.tuning.least_silence_us}));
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
    if (!answers || !watched.silence.was_asked()) continue;
    // Holders that all lag must not fall silent by turns, and hand each batch to and fro.
    const LinkDelays::Reading delay = context_.delays.read(runner);
    const Micros due =
        watched.silence.unanswered_for(std::max({common_limit, 2 * delay.steady, 2 * delay.lately}));
    next = std::min(next, due);
    if (now < due) continue;
    MOEHUB_PROBE("engine.runner_silent");
    budget_.spend();
    watched.probation.begin(kTerms, now);
    watched.probation.note_return(watched.probation.ends_at());
    context_.delays.probe_all_now();
    routes_.set_standing(runner, Standing::kSilent);
  }
  next_look_ = next;
}

}  // namespace moehub
