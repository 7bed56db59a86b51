#include "sim/round_checks.h"

#include <fmt/core.h>

#include "base/probe.h"
#include "engine/tuning/model_tuning.h"
#include "engine/tuning/rounds.h"
#include "protocol/crews.h"
#include "protocol/experts.h"

namespace moehub {
namespace {

// One may have begun just before the stream came back, and one shares its round.
constexpr size_t kMostSlicesForAToken = 2;

}  // namespace

void RoundChecks::observe(Address to, const Envelope& envelope) {
  if (!scenario_.layout.in_step) return;
  const auto runner = [&]() -> Runner& { return runners_[envelope.from]; };
  envelope.handle<BatchDone>([&](const BatchDone& done) { on_batch_done(runner(), to, done); });
  envelope.handle<SlicePlan>([&](const SlicePlan& plan) { on_plan(runner(), plan); });
  envelope.handle<SliceGivenUp>([&](const SliceGivenUp& news) {
    for (auto& [batch, slices] : runner().waiting) slices.erase(news.slice);
  });
  envelope.handle<OwnNextCalls>([&](const OwnNextCalls& own) { on_promise(runner(), to, own.next); });
  envelope.handle<NextCalls>([&](const NextCalls& next) {
    // Only a spokesman names a steward.
    if (!next.steward) on_promise(runner(), {}, next);
    if (next.tick == kNoTick || !scenario_.has_a_wide_team || !scenario_.is_healthy) return;
    if (speakers_.insert(envelope.from).second && speakers_.size() > kMostSpokesmen)
      violation_(fmt::format("spokesmen: {} workers have promised ticks to every server", speakers_.size()));
  });
}

void RoundChecks::on_batch_done(Runner& runner, Address hub, const BatchDone& done) {
  if (const auto waited = runner.waiting.extract({hub, done.serial});
      waited && waited.mapped().size() > kMostSlicesForAToken)
    violation_(fmt::format("slices: a stream waited through {} slices for a token", waited.mapped().size()));
  if (std::ranges::any_of(done.drawn, &DrawnToken::goes_on)) runner.waiting[{hub, done.serial + 1}];
}

void RoundChecks::on_plan(Runner& runner, const SlicePlan& plan) {
  const bool is_late = plan.position > kLongContext;
  if (is_late) MOEHUB_PROBE("sim.late_slice");
  if (is_late && !runner.waiting.empty()) MOEHUB_PROBE("sim.late_slice_beside_a_stream");
  for (auto& [batch, slices] : runner.waiting) slices.insert(plan.slice);
}

void RoundChecks::on_promise(Runner& runner, Address listener, const NextCalls& next) {
  const auto open = runner.listeners.find(next.span);
  const bool is_same = open != runner.listeners.end() && open->second == listener;
  if (next.tick == kNoTick) {
    if (is_same) runner.listeners.erase(open);
  } else if (open == runner.listeners.end()) {
    runner.listeners[next.span] = listener;
  } else if (!is_same) {
    violation_("spokesmen: a runner has left its promise with a listener that it no longer tells");
  }
}

}  // namespace moehub
