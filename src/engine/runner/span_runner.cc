#include <list>

#include "engine/actors.h"
#include "engine/cache/cache_desk.h"
#include "engine/experts/pace_meter.h"
#include "engine/runner/gathering.h"
#include "engine/runner/pass_choice.h"
#include "engine/runner/prompt_sharing.h"
#include "engine/runner/span_pass.h"
#include "engine/runner/work_meter.h"
#include "engine/waits.h"

namespace moehub {
namespace {

// Each reads the dense weights again.
constexpr size_t kMostPassesInARound = 4;
// Of a runner with several spans, whose streams keep it busy in another than the piece's.
constexpr uint32_t kTurnsForOnePiece = 4;
// To a hub on the same lane and back.
constexpr Micros kLongestReturn = kMillisecond;

class SpanRunner final : public Actor {
 public:
  SpanRunner(const EngineContext& context, Holdings& holdings)
      : context_(context),
        tuning_(context.config, context.layout),
        holdings_(holdings),
        executor_(context.machine.executor),
        caches_(context, holdings, std::bind_front(&SpanRunner::add_load, this)),
        queue_(context, caches_),
        dispatcher_(context),
        sharing_(context, caches_, queue_, dispatcher_),
        gathering_(context) {
    load_.threads = executor_ ? executor_->threads() : 0;
  }

  void on_message(const Envelope& envelope) override {
    const Address from = envelope.from;
    const auto now = [this] { return context_.clock.now(); };
    if (envelope.kind == StepBatch::kKind) return queue_.receive(envelope, now());
    caches_.on_message(envelope);
    dispatcher_.on_message(envelope);
    if (tuning_.has_crews) sharing_.on_message(envelope);
    envelope.handle<RunnerCheck>([&](const RunnerCheck& check) {
      context_.transport.send(from, RunnerState{queue_.serials_of(from), is_stuck(now()), pace(),
                                                pieces_move(now()), check.asked_at});
      if (context_.layout.kind == LayoutKind::kMixed) dispatcher_.seek_through(from);
    });
  }

  void on_link_down(Address peer) override {
    dispatcher_.on_link_down(peer);
    sharing_.on_link_down(peer);
    caches_.on_link_down(peer);
  }

  Micros poll() override {
    const Micros now = context_.clock.now();
    finish_passes(now);
    if (context_.layout.in_step) dispatcher_.lockstep().set_has_prompt(has_prompt_for_next_round());
    const Micros shared_at = tuning_.has_crews ? share_prompts(now) : kNever;
    const Micros gathered_at = tuning_.gathers ? start_gathered_pass(now) : start_passes(now);
    const Micros next = std::min({shared_at, gathered_at, caches_.poll(now), dispatcher_.poll(now)});
    return advance_on_lane() ? 0 : next;
  }

  void drop_buffers() override {
    spare_passes_.clear();
    for (SpanPass& pass : passes_) pass.may_be_reused = false;
    queue_.drop_buffers();
    caches_.drop_buffers();
    dispatcher_.drop_buffers();
    sharing_.drop_buffers();
  }

 private:
  Backlog& backlog_of(const SpanPass& pass) { return pass.decodes() ? load_.decoding : load_.pieces; }

  void note_load() {
    load_.decoding.ready_rows = queue_.ready_rows(true);
    load_.pieces.ready_rows = queue_.ready_rows(false);
    load_.leading_rows = queue_.leading_rows();
    const std::deque<QueuedStep>& pieces = queue_.ready_steps(false);
    load_.piece_position = pieces.empty() ? 0 : pieces.front().position;
    load_.piece_rows = pieces.empty() ? 0 : pieces.front().rows();
    load_.rows_after_piece = pieces.empty() ? 0 : pieces.front().rows_of_prompt_after();
    load_.outranked_passes = std::ranges::count_if(passes_, [&](const SpanPass& pass) {
      return !pieces.empty() && pass.ranking.rank > pieces.front().ranking.rank;
    });
  }

  // Returns when to look again.
  Micros start_passes(Micros now) {
    const std::deque<QueuedStep>& line = queue_.ready_steps(true);
    load_.streams_are_returning = tuning_.runs_at_hubs && !line.empty() &&
                                  line.back().open->arrived < decoded_at_ &&
                                  now < decoded_at_ + kLongestReturn;
    for (;;) {
      note_load();
      const std::optional<PassChoice> choice = choose_pass(load_, tuning_);
      if (!choice) return load_.streams_are_returning ? decoded_at_ + kLongestReturn : kNever;
      start_pass(*choice, queue_.next_span(choice->decoding_rows > 0), now);
    }
  }

  // In a single stage, steps that come just too late can catch up with the round, and streams that are back
  // need not wait for a pass that has fallen behind. But they do wait for one that is about to end.
  bool may_begin(bool decoding) const {
    if (passes_.empty()) return true;
    if (!context_.layout.in_step || context_.layout.spans.size() > 1 || passes_.size() >= kMostPassesInARound)
      return false;
    const auto is_in_the_way = [&](const SpanPass& pass) {
      return pass.layers_done() + 1 == context_.config.layers || (!decoding && pass.has_own_pieces());
    };
    return std::ranges::none_of(passes_, is_in_the_way) &&
           ((decoding && gathering_.expects_streams()) ||
            passes_.front().layers_done() + 1 < layers_to_catch_up(context_.layout.spans[0], decoding));
  }

  Slicing slicing(PartId span, Micros now) {
    note_load();
    if (!context_.layout.in_step) return {context_.config, load_};
    RoundLoad team = dispatcher_.lockstep().others_load(span, now);
    const bool are_away = load_.decoding.passes > 0 || gathering_.awaits_streams(now);
    const auto streams = std::max<uint32_t>(queue_.ready_steps(true).size(), are_away ? streams_ : 0);
    team.streams += streams;
    ++team.prompts;
    return {context_.config,
            load_,
            queue_.prompt_share(),
            team,
            context_.settings.planned_streams,
            dispatcher_.lockstep().round_trip_us(span),
            streams};
  }

  Micros share_prompts(Micros now) {
    const bool holds_span = holdings_.holds(0);
    return sharing_.poll({.is_in_a_pass = !passes_.empty(),
                          .computes_own_pieces = std::ranges::any_of(passes_, &SpanPass::has_own_pieces),
                          .can_begin = holds_span && may_begin(false),
                          .is_leaving = holdings_.draining,
                          .between_rounds_us = gathering_.usual_return_us()},
                         slicing(0, now), now);
  }

  // A piece rides only with its own span's streams, and there may be none.
  PartId choose_span(bool decodes, bool takes_pieces) {
    const bool passes_a_piece = takes_pieces && queue_.next_span(decodes) != queue_.next_span(false);
    pieces_passed_ = passes_a_piece ? (pieces_passed_ + 1) % kTurnsForOnePiece : 0;
    return queue_.next_span(decodes && (!passes_a_piece || pieces_passed_ > 0));
  }

  // Usually one pass at a time, with prompts riding along. Returns when to look again.
  Micros start_gathered_pass(Micros now) {
    const bool decodes = queue_.ready_rows(true) > 0 && may_begin(true);
    const bool takes_pieces = queue_.ready_rows(false) > 0 && may_begin(false);
    if (!decodes && !sharing_.waiting_slice() && (!takes_pieces || sharing_.awaits_aides(now))) return kNever;
    const std::deque<QueuedStep>& line = queue_.ready_steps(true);
    const Micros begin_at =
        std::max(gathering_.begin_at(line, !passes_.empty()), sharing_.plan_awaited_until());
    if (now < begin_at) return begin_at;
    const PartId span = sharing_.waiting_slice() ? 0 : choose_span(decodes, takes_pieces);
    if (takes_pieces) sharing_.plan(slicing(span, now), now);
    start_pass({.decoding_rows = gathering_.rows_to_take(line),
                .piece_rows = takes_pieces && !sharing_.waiting_slice() ? slicing(span, now).rows(1) : 0,
                .on_lane = !executor_ || tuning_.remote_experts,
                .takes_team = tuning_.heavy || tuning_.remote_experts},
               span, now);
    return 0;
  }

  void start_pass(const PassChoice& choice, PartId span, Micros now) {
    if (spare_passes_.empty()) spare_passes_.emplace_back(context_);
    SpanPass& pass = spare_passes_.front();
    queue_.take(span, true, choice.decoding_rows, pass.steps, now);
    const uint32_t piece_rows = queue_.take(span, false, choice.piece_rows, pass.steps, now);
    if (context_.layout.in_step && piece_rows > choice.piece_rows)
      queue_.shorten(pass.steps.back(), pass.steps.back().rows() - (piece_rows - choice.piece_rows));
    if (!holdings_.holds(span)) {
      for (const QueuedStep& step : std::exchange(pass.steps, {})) queue_.refuse(step, now);
    }
    pass.span = span;
    pass.slice = sharing_.take_slice(pass.steps);
    if (pass.steps.empty() && !pass.slice) return;
    passes_.splice(passes_.end(), spare_passes_, spare_passes_.begin());
    ++backlog_of(pass).passes;
    backlog_of(pass).on_lane |= choice.on_lane;
    if (tuning_.has_crews) work_.note_begun(passes_);
    if (tuning_.gathers) gathering_.note_begun(pass.steps, now);
    if (context_.layout.in_step) note_begun_in_step(pass, now);
    pass.is_urgent = choice.decoding_rows > 0 || tuning_.gathers;
    pass.ranking = {pass.is_urgent ? uint8_t{0} : pass.steps.front().ranking.rank};
    pass.on_lane = choice.on_lane;
    pass.takes_team = choice.takes_team;
    pass.welcomes_help = choice.welcomes_help;
    if (!pass.is_urgent && load_.piece_position >= kLongContext) long_prompt_until_ = now + waits::kNextPiece;
    pass.begin(holdings_.parts[span].weights, now);
    if (pass.on_lane) return;
    executor_->set_background_share(queue_.prompt_share());
    executor_->start(pass);
  }

  void note_begun_in_step(const SpanPass& pass, Micros now) {
    if (pass.decodes()) streams_ = std::max(pass.streams(), load_.decoding.passes > 1 ? streams_ : 0);
    dispatcher_.lockstep().note_pass_begun(pass.span, now);
  }

  bool has_prompt_for_next_round() const {
    return queue_.ready_rows(false) > 0 || std::ranges::any_of(passes_, [](const SpanPass& pass) {
             return pass.has_own_pieces() && !pass.steps.back().needs_output();
           });
  }

  // Decoding and pieces take turns, each by rank and then by age. False if no pass could go on.
  bool advance_on_lane() {
    for (const bool urgent : {!last_was_urgent_, last_was_urgent_}) {
      SpanPass* first = nullptr;
      for (SpanPass& pass : passes_) {
        if (!pass.on_lane || pass.is_urgent != urgent || !pass.can_advance()) continue;
        if (first && !first->ranking.yields_to(pass.ranking.rank)) continue;
        if (first) ++first->ranking.times_passed;
        first = &pass;
      }
      if (!first) continue;
      last_was_urgent_ = urgent;
      first->ranking.times_passed = 0;
      first->advance(dispatcher_);
      if (first->is_done) finish_passes(context_.clock.now());
      return true;
    }
    return false;
  }

  void finish_passes(Micros now) {
    for (auto next = passes_.begin(); next != passes_.end();) {
      const auto pass = next++;
      if (!pass->is_done) continue;
      note_work(*pass);
      if (tuning_.has_crews) work_.note_finished(*pass, now);
      if (pass->is_urgent) decoded_at_ = now;
      if (tuning_.gathers)
        gathering_.note_finished(pass->steps, (now - pass->began()) / pass->layers_done(), now);
      if (context_.layout.in_step)
        dispatcher_.lockstep().keep_place(pass->span, gathering_.place_kept_until());
      if (pass->has_own_pieces()) pieces_move_until_ = now + waits::kCacheRenewal;
      for (const QueuedStep& step : pass->steps) step.open->began = std::min(step.open->began, pass->began());
      if (pass->slice) sharing_.finish_slice(pass->steps, pass->has_part(), now);
      for (size_t row = 0; const QueuedStep& step : pass->steps) {
        keep_result(step, pass->cache_rows(row), now);
        row += step.rows();
        queue_.finish(step, now);
      }
      pass->steps.clear();
      spare_passes_.splice(spare_passes_.begin(), passes_, pass);
      if (!pass->may_be_reused) spare_passes_.pop_front();
    }
  }

  void note_work(const SpanPass& pass) {
    Holdings::Part& part = holdings_.parts[pass.span];
    part.rows += pass.rows();
    part.busy_us += pass.busy_us();
    if (is_paced(context_.config, context_.layout))
      pace_.add_pass(context_.config, pass.rows(), pass.layers_done(), pass.busy_us());
    --backlog_of(pass).passes;
    backlog_of(pass).on_lane &= !pass.on_lane;
    if (!pass.is_urgent) return;
    if (const double us = 1.0 * pass.busy_us() / pass.rows() / pass.layers_done(); us > 0)
      load_.layer_row_us = std::min(us, 1.01 * load_.layer_row_us.value_or(us));
    // Slow to rise, since a thread that lost its core says nothing about the rows.
    const Micros row_us = std::max<Micros>(1, pass.busy_us() / pass.rows());
    load_.row_us = row_us < load_.row_us ? (load_.row_us + row_us) / 2
                                         : std::min(row_us, load_.row_us + load_.row_us / 4 + 1);
  }

  void keep_result(const QueuedStep& step, SealedRows new_rows, Micros now) {
    StreamCache& cache = *step.cache;
    const StepBatch& batch = step.open->batch;
    cache.note_result(step.end, step.hidden, hidden_bytes(context_.config),
                      batch.decoding ? 0 : tuning_.prompt_window + tuning_.pass_prompt_rows);
    if (cache.is_retired()) return;
    cache.note_use({}, now);
    caches_.keep_rows(step.cache, batch, step.step(), step.position, new_rows, now);
  }

  void add_load(Located& answer) {
    if (std::ranges::any_of(answer.offers, &SpanOffer::length))
      gathering_.expect_a_move(context_.clock.now());
    answer.has_long_prompt =
        context_.layout.in_step ? queue_.has_pieces() : context_.clock.now() < long_prompt_until_;
    answer.pace = pace();
  }

  RunnerPace pace() const {
    RunnerPace pace{pace_.expert_ns(), !passes_.empty()};
    for (PartId span = 0; span < context_.layout.spans.size() && pace.expert_ns == 0; ++span) {
      if (holdings_.holds(span)) pace.expert_ns = holdings_.parts[span].weights->trial_expert_ns;
    }
    if (tuning_.has_crews) work_.tell(pace, context_.clock.now());
    return pace;
  }

  // A round of large experts may take many seconds. Pieces that are not in it go with the next.
  bool pieces_move(Micros now) const {
    return now < pieces_move_until_ || std::ranges::any_of(
                                           passes_,
                                           [&](const SpanPass& pass) {
                                             return (pass.has_own_pieces() || tuning_.gathers) &&
                                                    pass.has_ended_a_layer_since(now - waits::kCacheRenewal);
                                           });
  }

  bool is_stuck(Micros now) {
    // A pass that is in step may rightly wait for a whole round.
    if (context_.layout.in_step && !dispatcher_.is_stalled()) return false;
    return std::ranges::any_of(passes_, [&](const SpanPass& pass) {
      return pass.on_lane && !pass.can_advance() && now - pass.advanced_at() > waits::kUntilStuck;
    });
  }

  EngineContext context_;
  Tuning tuning_;
  Holdings& holdings_;
  Executor* executor_;
  CacheDesk caches_;
  StepQueue queue_;
  Dispatcher dispatcher_;
  PromptSharing sharing_;
  Gathering gathering_;
  PaceMeter pace_;
  WorkMeter work_{context_.config};
  RunnerLoad load_;
  std::list<SpanPass> passes_;  // under way, oldest first
  std::list<SpanPass> spare_passes_;
  uint32_t streams_ = 0;        // in step: that decoded here in the latest round
  uint32_t pieces_passed_ = 0;  // in a row
  Micros decoded_at_ = 0;       // when the last decoding pass ended
  bool last_was_urgent_ = false;
  Micros long_prompt_until_ = 0;
  Micros pieces_move_until_ = 0;
};

}  // namespace

std::unique_ptr<Actor> make_span_runner(const EngineContext& context, Holdings& holdings) {
  return std::make_unique<SpanRunner>(context, holdings);
}

}  // namespace moehub
