#include <algorithm>

#include "base/probe.h"
#include "engine/hub.h"

namespace moehub {
namespace {

using Phase = HubStream::Phase;

// For each hub lane. A few fill the pipeline; more would only all finish later.
constexpr uint32_t kReplaysAtOnce = 4;
// After this many timeouts in a row the copies are taken to be out of each other's reach.
constexpr uint32_t kTimeoutsBeforeStartingAfresh = 5;
constexpr uint32_t kMostBackOffs = 4;
constexpr Micros kLongestWaitForBusyCopy = 200 * kMillisecond;

bool is_on(const Route& route, Address runner) {
  return std::ranges::any_of(route,
                             [&](const Hop& hop) { return hop.primary == runner || hop.standby == runner; });
}

}  // namespace

// Sends everything unconfirmed along the best route that the stream's copies allow.
void Hub::reroute(HubStream& stream, Micros now) {
  dropped_.clear();
  const bool intact = router_.revise(stream.route, now, dropped_);
  release_unused(stream, dropped_);
  if (!intact) return locate(stream, now);
  stream.sent = stream.confirmed;
  stream.route_serial = stream.stamp.serial;
  send_steps(stream, now);
}

void Hub::reroute_lost(Micros now) {
  for (auto& [id, stream] : streams_) {
    if (stream.phase == Phase::kLocating) {
      const auto has_left = [&](Address runner) {
        return std::ranges::count(router_.runners(), runner) == 0;
      };
      if (std::erase_if(stream.unanswered, has_left) > 0) decide(stream, now);
    } else if (stream.phase == Phase::kRunning) {
      bool lost = false;
      for (PartId span = 0; span < stream.route.size(); ++span) {
        const Hop& hop = stream.route[span];
        // A prompt takes long enough to need a new mirror too; decoding gets one with its next token.
        lost |= router_.is_gone(hop.primary, span, now) ||
                (!stream.is_decoding() && hop.standby && router_.is_gone(hop.standby, span, now));
      }
      if (!lost) continue;
      MOEHUB_PROBE("engine.runner_lost");
      reroute(stream, now);
    }
  }
}

void Hub::locate(HubStream& stream, Micros now) {
  // The route stays until there is a new one, so that its runners can be told to let go.
  stream.phase = Phase::kLocating;
  stream.since = now;
  ++stream.stamp.serial;
  stream.offers.clear();
  stream.unanswered = router_.runners();
  if (stream.unanswered.empty()) return wait(stream, Phase::kWaiting, now);
  ask_unanswered(stream, now);
}

void Hub::ask_unanswered(HubStream& stream, Micros now) {
  const Locate question{stream.id, stream.stamp, stream.capacity, stream.prefix_keys};
  for (const Address runner : stream.unanswered) context_.transport.send(runner, question);
  set_deadline(stream, now + std::max(tuning_.patience_us / 20, now - stream.since));
}

void Hub::on_located(Address from, const Located& located) {
  router_.heard_from(from);
  HubStream* stream = find(located.id);
  if (!stream || stream->phase != Phase::kLocating || located.stamp != stream->stamp) return;
  if (std::erase(stream->unanswered, from) == 0 || give_way(*stream, located.newest_driver)) return;
  for (const SpanOffer& offer : located.offers) {
    if (context_.layout.is_span(offer.span)) stream->offers.push_back({from, offer});
  }
  if (stream->unanswered.empty()) decide(*stream, context_.clock.now());
}

void Hub::on_refused(const StepRefused& refused) {
  HubStream* stream = find(refused.id);
  if (!stream || give_way(*stream, refused.newest_driver)) return;
  if (stream->phase != Phase::kRunning || refused.stamp <= Stamp{stream->stamp.driver, stream->route_serial})
    return;
  locate(*stream, context_.clock.now());
}

void Hub::pass_on(Step& step) {
  const HubStream* stream = find(step.id);
  // In the per-layer layout, steps for the only span are meant for this lane's runner.
  if (!stream || step.span == 0 || step.span >= step.route.size() ||
      step.route.size() != stream->route.size() || step.stamp.driver != stream->stamp.driver) {
    return;
  }
  std::copy(stream->route.begin() + step.span, stream->route.end(), step.route.begin() + step.span);
  detours_.divert(step, context_.transport.self(), context_.clock.now());
  send_step(context_.transport, step);
}

bool Hub::give_way(HubStream& stream, uint64_t newest_driver) {
  if (newest_driver <= stream.stamp.driver) return false;
  MOEHUB_PROBE("engine.superseded");
  context_.transport.send(control_, Superseded{stream.id, newest_driver});
  // The new driver may be about to use any of the copies.
  forget(stream);
  return true;
}

// Leaves the stream locating if it is worth waiting for those who have not answered.
void Hub::decide(HubStream& stream, Micros now) {
  std::erase_if(stream.offers,
                [&](const RunnerOffer& it) { return router_.is_gone(it.runner, it.offer.span, now); });
  const bool afresh = stream.timeouts >= kTimeoutsBeforeStartingAfresh;
  const uint32_t latest = stream.tokens.size() - 1;
  const std::optional<StartPoint> start =
      find_start_point(stream.offers, context_.layout.spans.size(), afresh ? 0 : latest);
  const bool is_far_back = !start || latest - start->position > kPromptRowsInAPass;

  const bool might_do_better = !start || (is_far_back && stream.may_have_rows);
  if (might_do_better && !stream.unanswered.empty() && now - stream.since < 10 * tuning_.patience_us) return;
  // A stream that missed the busy copy would make a second one compete for its cores.
  if (context_.one_busy_copy && !stream.unanswered.empty() && now - stream.since < kLongestWaitForBusyCopy)
    return;
  if (!start) return wait(stream, Phase::kWaiting, now);
  if (stream.made() > 0 && is_far_back && !stream.replaying)
    return wait(stream, Phase::kQueuedForReplay, now);
  if (!stream.may_have_rows) {
    // A new stream waits behind replays, and for room on a mirror too if there is one to be had.
    const bool short_of_room = std::ranges::any_of(stream.offers, [&](const RunnerOffer& it) {
      return !it.offer.has_room && start->spans[it.offer.span].standbys.size() < 2;
    });
    if (short_of_room || !replay_queue_.empty()) return wait(stream, Phase::kWaiting, now);
    report_.reused_prompt_tokens += start->position;
  }
  if (afresh) {
    MOEHUB_PROBE("engine.started_afresh");
    stream.timeouts = 0;
  }
  run_from(stream, *start, now);
}

void Hub::run_from(HubStream& stream, const StartPoint& start, Micros now) {
  const auto has_answered = [&](const Hop& hop) {
    return std::ranges::count(stream.offers, hop.primary, &RunnerOffer::runner) > 0;
  };
  if (stream.timeouts > 0 && std::ranges::all_of(stream.route, has_answered))
    detours_.suspect(stream.route, now);

  const std::vector<Address> holders = room_holders(stream);
  router_.forget(std::exchange(stream.route, {}));
  for (PartId span = 0; span < start.spans.size(); ++span) {
    stream.route.push_back(
        router_.choose_hop(span, start.spans[span].primaries, start.spans[span].standbys, now));
  }
  release_unused(stream, holders);
  stream.offers = {};
  stream.phase = Phase::kRunning;
  stream.may_have_rows = true;
  stream.has_waited = false;
  stream.route_serial = stream.stamp.serial;
  stream.start = stream.confirmed = stream.sent = start.position;
  send_steps(stream, now);
}

void Hub::wait(HubStream& stream, Phase phase, Micros now) {
  stream.phase = phase;
  report_changed_ = true;
  if (phase == Phase::kQueuedForReplay) {
    stream.deadline = kNever;
    replay_queue_.push_back(stream.id);
    return;
  }
  MOEHUB_PROBE("engine.stream_waiting");
  stream.has_waited = true;
  end_replay(stream);
  if (stream.confirmed == 0 && !stream.route.empty()) {
    // All or nothing: streams that each held part of their room could wait for each other for ever.
    const Route route = std::exchange(stream.route, {});
    router_.forget(route);
    for (const Hop& hop : route) release_unused(stream, {hop.primary, hop.standby});
    stream.collisions = std::min(stream.collisions + 1, kMostBackOffs);
  }
  // At random, or the same streams would share out the room again in the same way.
  const Micros usual = std::min(tuning_.patience_us / 2, kSecond);
  set_deadline(stream, now + usual / 2 + static_cast<Micros>(random_() % (usual << stream.collisions)));
}

void Hub::release_unused(HubStream& stream, const std::vector<Address>& runners) {
  for (const Address runner : runners) {
    if (runner && !is_on(stream.route, runner))
      context_.transport.send(runner, Release{stream.id, stream.stamp});
  }
}

void Hub::end_replay(HubStream& stream) { replays_ -= std::exchange(stream.replaying, false); }

void Hub::start_replays(Micros now) {
  for (; !replay_queue_.empty() && replays_ < kReplaysAtOnce; replay_queue_.pop_front()) {
    HubStream* stream = find(replay_queue_.front());
    if (!stream || stream->phase != Phase::kQueuedForReplay) continue;
    MOEHUB_PROBE("engine.replay");
    stream->replaying = true;
    ++replays_;
    ++report_.replays;
    locate(*stream, now);
  }
}

void Hub::on_deadline(HubStream& stream, Micros now) {
  if (stream.phase == Phase::kLocating) {
    decide(stream, now);
    if (stream.phase == Phase::kLocating) ask_unanswered(stream, now);
    return;
  }
  if (stream.phase == Phase::kRunning) {
    if (!stream.asked_if_queued) return ask_if_queued(stream, now);
    MOEHUB_PROBE("engine.step_timed_out");
    ++stream.timeouts;
  }
  locate(stream, now);
}

}  // namespace moehub
