#include <deque>

#include "base/probe.h"
#include "engine/actors.h"
#include "engine/cache_table.h"
#include "engine/convoy.h"
#include "engine/mirror.h"
#include "engine/side_passes.h"
#include "engine/standby.h"
#include "engine/tuning.h"

namespace moehub {
namespace {

// A pass takes this many decoding rows, or half of a longer queue: more would send streams round in a few
// convoys with idle runners in between, and fewer would read the weights for too little.
constexpr uint32_t kUsualDecodingRows = 20;
constexpr uint32_t kMostDecodingRows = 128;
// With remote experts, several passes hide each other's round trips; more would only make more messages.
constexpr size_t kRemoteDecodingPasses = 3;
constexpr size_t kRemotePiecePasses = 6;
// A finished pass's streams are back from a hub on this lane in two turns. Waiting for them keeps them
// together, where otherwise one newcomer would take their place.
constexpr int kTurnsToRegroup = 2;
// Past this the lane takes pieces too, so that prompts get on when the side thread is short of its core.
constexpr Micros kLongestWaitForSideThread = 4 * kMillisecond;

class SpanRunner final : public Actor {
 public:
  SpanRunner(const EngineContext& context, Holdings& holdings)
      : context_(context),
        tuning_(context.config, context.one_busy_copy),
        holdings_(holdings),
        remote_experts_(!context.layout.shards.empty()),
        caches_(context, holdings),
        queue_(context),
        mirror_(context, tuning_),
        standby_(tuning_, [this](const CachePtr& cache) { queue_.consider(cache, context_.clock.now()); }),
        dispatcher_(context),
        uses_side_thread_(context.side_thread && !remote_experts_ &&
                          (!tuning_.heavy || context.one_busy_copy)),
        side_(context) {
    // Each further pass would read the same large experts again, which costs more than the round trips.
    const bool overlap = remote_experts_ && !tuning_.large_experts;
    for (size_t i = 0; i < (overlap ? kRemoteDecodingPasses : 1); ++i) decoding_passes_.emplace_back(context);
    for (size_t i = 0; i < (overlap ? kRemotePiecePasses : 1); ++i) piece_passes_.emplace_back(context);
  }

  void on_message(const Envelope& envelope) override {
    const Address from = envelope.from;
    if (envelope.kind == Step::kKind) return on_step(envelope);
    envelope.handle<MirrorRows>([&](const MirrorRows& rows) { on_mirror_rows(from, rows); });
    envelope.handle<StillWorking>(
        [&](const StillWorking&) { standby_.heard_from(from, context_.clock.now()); });
    envelope.handle<ExpertReply>([&](const ExpertReply& reply) { dispatcher_.on_reply(from, reply); });
    envelope.handle<MirrorLength>([&](const MirrorLength& answer) {
      mirror_.on_length(from, answer, caches_.find(answer.id, answer.span), context_.clock.now());
    });
    envelope.handle<Locate>(
        [&](const Locate& question) { context_.transport.send(from, caches_.locate(question)); });
    envelope.handle<StepsLate>([&](const StepsLate& late) {
      if (caches_.renew(late.id, context_.clock.now())) context_.transport.send(from, StepsQueued{late.id});
    });
    envelope.handle<Release>([&](const Release& release) { caches_.release(release, context_.clock.now()); });
    envelope.handle<Roster>([&](const Roster& roster) { dispatcher_.on_roster(roster); });
  }

  void on_link_down(Address peer) override { dispatcher_.on_link_down(peer); }

  Micros poll() override {
    const Micros now = context_.clock.now();
    // Silences are judged now, while everything that has arrived has been read.
    const Micros next = std::min({standby_.poll(now), dispatcher_.poll(now), queue_.refuse_stuck(now),
                                  mirror_.poll(now), caches_.sweep(now)});
    regrouping_turns_ = std::max(regrouping_turns_ - 1, 0);
    if (uses_side_thread_) {
      const bool finished = finish_side_pass(now);
      // While the threads have work, a convoy leaves before the next is made ready.
      if (finished && side_.count() > 0) return 0;
      if (context_.one_busy_copy) return std::min(finished ? 0 : next, run_convoys(now));
      if (side_.count() == 0) share_with_side_thread(now);
      if (finished) return 0;
    }
    // Decoding and pieces take turns, so neither a long prompt nor a crowd of streams starves the other.
    for (const bool decoding : {!last_was_decoding_, last_was_decoding_}) {
      if (SpanPass* pass = next_pass(decoding, now)) {
        last_was_decoding_ = decoding;
        advance(*pass, decoding);
        // With remote experts that is a hundred messages a pass, which only a heavy model needs.
        if (!remote_experts_ || tuning_.heavy) mirror_.show_life(context_.clock.now());
        return 0;
      }
    }
    if (side_.count() > 0) return std::min(next, mirror_.show_life(now));
    return regrouping_turns_ > 0 ? 0 : next;
  }

 private:
  bool is_well_formed(const Step& step) const {
    return step.route.size() == context_.layout.spans.size() && step.span < step.route.size() &&
           step.count > 0 && step.count <= kPromptRowsInAPass &&
           uint64_t{step.position} + step.count <= step.capacity &&
           step.hidden.size() == step.count * hidden_bytes(context_.config);
  }

  void on_step(const Envelope& envelope) {
    const Micros now = context_.clock.now();
    WaitingStep waiting{queue_.spare_step(), now};
    const Step& step = waiting.step;
    if (!envelope.read(waiting.step) || !is_well_formed(step)) return;
    waiting.held = step.route[step.span].primary != context_.transport.self();
    const CachePtr cache = caches_.open(step.id, step.span, step.capacity, step.stamp, now);
    if (!cache || step.stamp.driver < cache->done.driver || step.capacity != cache->rows.capacity) {
      MOEHUB_PROBE("engine.step_refused");
      if (!waiting.held) {
        context_.transport.send(step.hub, StepRefused{step.id, step.stamp, caches_.newest(step.id).driver});
      }
      return;
    }
    if (step.prefix && !cache->running_from) caches_.take_prefix(*cache, *step.prefix, step.position);
    const bool held = waiting.held;
    if (!held) mirror_.note_standby(step.route[step.span].standby, now);
    const Step* added = queue_.add(cache, std::move(waiting));
    if (added && held) standby_.hold(cache, *added, now);
    queue_.consider(cache, now);
  }

  void on_mirror_rows(Address from, const MirrorRows& rows) {
    const Micros now = context_.clock.now();
    const CachePtr cache = caches_.open(rows.id, rows.span, rows.capacity, rows.done, now);
    mirror_.on_rows(from, rows, cache.get());
    if (cache) {
      queue_.settle(*cache, rows.done);
      caches_.keep_prefix(*cache);
      queue_.consider(cache, now);
    }
    standby_.heard_from(from, now);
  }

  void share_with_side_thread(Micros now) {
    const bool lane_is_behind = queue_.decoding_count() > kUsualDecodingRows;
    // Pieces go first, but only every other turn when running streams are far behind.
    const bool decoding_first = side_ran_pieces_ && queue_.decoding_count() > 3 * kUsualDecodingRows;
    side_ran_pieces_ = !decoding_first && start_side_pass(false, now);
    if (!side_ran_pieces_ && lane_is_behind) start_side_pass(true, now);
  }

  // Every pass runs on the side thread, so that its pool never stops for messages. Returns when to be polled.
  Micros run_convoys(Micros now) {
    const bool busy = side_.count() > 0;
    // However long a pass takes, the steps behind it are only queued.
    if (busy) holdings_.parts[side_.oldest().steps.front().cache->span].worked_at = now;
    const bool decoding = queue_.next_span(true).has_value();
    const std::optional<PartId> span = queue_.next_span(decoding);
    if (!span || side_.is_full()) return busy ? mirror_.show_life(now) : kNever;
    const Convoy convoy = convoy_at(*span);
    // A whole convoy lines up behind the running one, so that the threads need not wait for the lane.
    if (busy && !convoy.is_whole(queue_.decoding_count())) return mirror_.show_life(now);
    const Micros left = convoy.gathering_time(queue_.decoding_count()) - queue_.wait(decoding, now);
    if (left > 0) return std::min(now + left, mirror_.show_life(now));
    return start_side_pass(decoding, now) ? 0 : kNever;
  }

  Convoy convoy_at(PartId span) const {
    return {holdings_.parts[span].streams, span, context_.layout.spans.size()};
  }

  bool start_side_pass(bool decoding, Micros now) {
    if (!begin(side_.next(), decoding, now)) return false;
    side_.start();
    return true;
  }

  bool finish_side_pass(Micros now) {
    SpanPass* pass = side_.take_finished();
    if (pass) finish(*pass, now);
    return pass != nullptr;
  }

  // The pass of this kind that has been under way longest and can go on, or else a new one.
  SpanPass* next_pass(bool decoding, Micros now) {
    SpanPass* oldest = nullptr;
    SpanPass* idle = nullptr;
    for (SpanPass& pass : decoding ? decoding_passes_ : piece_passes_) {
      if (pass.is_idle()) idle = &pass;
      if (pass.can_advance() && (!oldest || pass.began() < oldest->began())) oldest = &pass;
    }
    if (oldest) return oldest;
    if (uses_side_thread_ && !decoding && queue_.wait(false, now) < kLongestWaitForSideThread) return nullptr;
    return idle && begin(*idle, decoding, now) ? idle : nullptr;
  }

  bool begin(SpanPass& pass, bool decoding, Micros now) {
    if (decoding && regrouping_turns_ > 0) return false;
    const std::optional<PartId> span = queue_.next_span(decoding);
    // The sweep retires the caches of a span that has gone.
    if (!span || !holdings_.holds(*span)) return false;
    if (context_.one_busy_copy) {
      if (decoding) queue_.take(*span, true, convoy_at(*span).rows(), pass.steps);
      queue_.take(*span, false, kPromptRowsInAPass, pass.steps);
    } else if (tuning_.heavy) {
      // One pass over the weights serves both kinds.
      if (!decoding && !remote_experts_ && (!decoding_passes_.front().is_idle() || queue_.next_span(true)))
        return false;
      if (decoding) queue_.take(*span, true, kMostHeavyRows, pass.steps);
      queue_.take(*span, false, kPromptRowsInAPass, pass.steps);
    } else if (decoding) {
      const uint32_t rows =
          std::clamp<uint32_t>(queue_.decoding_count() / 2, kUsualDecodingRows, kMostDecodingRows);
      queue_.take(*span, true, remote_experts_ ? kMostDecodingRows : rows, pass.steps);
    } else {
      queue_.take(*span, false, kPromptRowsInAPass, pass.steps);
    }
    pass.begin(holdings_.parts[*span].weights, now);
    return true;
  }

  void advance(SpanPass& pass, bool decoding) {
    Holdings::Part& part = holdings_.parts[pass.steps.front().cache->span];
    const bool finished = pass.advance(dispatcher_);
    const Micros now = context_.clock.now();
    part.worked_at = now;
    if (!finished) return;
    finish(pass, now);
    if (decoding && context_.layout.kind == LayoutKind::kPerLayer) regrouping_turns_ = kTurnsToRegroup;
  }

  void finish(SpanPass& pass, Micros now) {
    Holdings::Part& part = holdings_.parts[pass.steps.front().cache->span];
    part.rows += pass.rows();
    part.busy_us += pass.busy_us();
    part.worked_at = now;
    // Onward first: if we die in between, the standby still runs the steps, and so has their rows.
    for (auto& [cache, waiting] : pass.steps) {
      if (!cache->retired) forward(*cache, waiting, pass.began(), now);
    }
    for (size_t row = 0; auto& [cache, waiting] : pass.steps) {
      record(cache, waiting.step, pass.cache_rows(row), now);
      row += waiting.step.count;
    }
    for (auto& [cache, waiting] : pass.steps) {
      queue_.recycle(std::move(waiting.step));
      queue_.consider(cache, now);
    }
    pass.steps.clear();
  }

  Address other_runner(const Hop& hop) const {
    return hop.primary == context_.transport.self() ? hop.standby : hop.primary;
  }

  void forward(const StreamCache& cache, WaitingStep& waiting, Micros began, Micros now) {
    Step& step = waiting.step;
    Hop& hop = step.route[cache.span];
    hop.queue_us = began - waiting.arrived;
    hop.compute_us = now - began;
    if (step.decoding) standby_.note_step(now - waiting.arrived);
    hop.hedged = hop.primary != context_.transport.self();
    hop.mirrored = Mirror::is_current(cache, other_runner(hop), *cache.running_from);
    if (++step.span < step.route.size()) return send_step(context_.transport, step);
    done_.id = step.id;
    done_.end = step.position + step.count;
    done_.route = step.route;
    done_.last_hidden = ByteView(step.hidden).last(hidden_bytes(context_.config));
    context_.transport.send(step.hub, done_);
  }

  void record(const CachePtr& cache, const Step& step, ByteView new_rows, Micros now) {
    cache->running_from.reset();
    if (cache->retired) return cache->rows.storage.reset();
    RowRange& range = cache->rows.range;
    range.length = std::max(range.length, step.position + step.count);
    cache->last_used = now;
    mirror_.after_step(cache, step, new_rows, other_runner(step.route[cache->span]), now);
    if (step.prefix) caches_.take_prefix(*cache, *step.prefix, step.position);
    caches_.keep_prefix(*cache);
  }

  EngineContext context_;
  Tuning tuning_;
  Holdings& holdings_;
  bool remote_experts_;
  CacheTable caches_;
  StepQueue queue_;
  Mirror mirror_;
  Standby standby_;
  Dispatcher dispatcher_;
  bool uses_side_thread_;  // for the pieces, and decoding when the lane is behind; or else for the convoys
  SidePasses side_;
  bool side_ran_pieces_ = false;
  std::deque<SpanPass> decoding_passes_;
  std::deque<SpanPass> piece_passes_;
  bool last_was_decoding_ = false;
  int regrouping_turns_ = 0;
  StepDone done_;
};

}  // namespace

std::unique_ptr<Actor> make_span_runner(const EngineContext& context, Holdings& holdings) {
  return std::make_unique<SpanRunner>(context, holdings);
}

}  // namespace moehub
