#include "engine/runner/span_runner.h"

#include "base/check.h"
#include "engine/actors.h"
#include "engine/tuning/passes.h"
#include "engine/tuning/waits.h"

namespace moehub {

SpanRunner::SpanRunner(const EngineContext& context, Holdings& holdings)
    : context_(context),
      holdings_(holdings),
      executor_(context.machine.executor),
      caches_(context, holdings,
              [this](Located& answer) {
                add_load(answer);
                answer.pace = pace();
              }),
      queue_(context, holdings, caches_),
      dispatcher_(context) {
  load_.threads = executor_ ? executor_->threads() : 0;
}

void SpanRunner::on_message(const Envelope& envelope) {
  const Address from = envelope.from;
  const auto now = [this] { return context_.clock.now(); };
  if (queue_.on_message(envelope)) return;
  caches_.on_message(envelope);
  dispatcher_.on_message(envelope);
  envelope.handle<RunnerCheck>([&](const RunnerCheck& check) {
    context_.transport.send(from, RunnerState{queue_.serials_of(from), is_stuck(now()), pace(),
                                              pieces_move(now()), check.asked_at});
    if (context_.layout.kind == LayoutKind::kMixed) dispatcher_.seek_through(from);
  });
}

void SpanRunner::on_link_down(Address peer) {
  dispatcher_.on_link_down(peer);
  caches_.on_link_down(peer);
}

Micros SpanRunner::poll() {
  const Micros now = context_.clock.now();
  finish_passes(now);
  const Micros draws_at = draws_begin_at();
  if (now >= draws_at) queue_.poll(now);
  const Micros next = std::min({start_passes(now), caches_.poll(now), dispatcher_.poll(now)});
  if (advance_on_lane()) return 0;
  return queue_.needs_a_poll() || now < draws_at ? std::min(next, draws_at) : next;
}

void SpanRunner::drop_buffers() {
  spare_passes_.clear();
  for (SpanPass& pass : passes_) pass.may_be_reused = false;
  queue_.drop_buffers();
  caches_.drop_buffers();
  dispatcher_.drop_buffers();
}

void SpanRunner::note_load() {
  load_.decoding.ready_rows = queue_.ready_rows(true);
  load_.pieces.ready_rows = queue_.ready_rows(false);
  load_.leading_rows = queue_.leading_rows();
  const std::deque<QueuedStep>& pieces = queue_.ready_steps(false);
  load_.piece_position = pieces.empty() ? 0 : pieces.front().position;
  load_.outranked_passes = std::ranges::count_if(passes_, [&](const SpanPass& pass) {
    return !pieces.empty() && pass.ranking.rank > pieces.front().ranking.rank;
  });
}

PartId SpanRunner::choose_span(bool decodes, bool takes_pieces) {
  const bool passes_a_piece = takes_pieces && queue_.next_span(decodes) != queue_.next_span(false);
  pieces_passed_ = passes_a_piece ? (pieces_passed_ + 1) % kTurnsForOnePiece : 0;
  return queue_.next_span(decodes && (!passes_a_piece || pieces_passed_ > 0));
}

SpanPass& SpanRunner::take_steps(const PassChoice& choice, PartId span, Micros now) {
  if (spare_passes_.empty()) spare_passes_.emplace_back(context_);
  SpanPass& pass = spare_passes_.front();
  MOEHUB_CHECK(pass.steps.empty());
  pass.span = span;
  queue_.take(span, true, choice.decoding_rows, pass.steps, now);
  const uint32_t piece_rows = queue_.take(span, false, choice.piece_rows, pass.steps, now);
  if (context_.layout.in_step && piece_rows > choice.piece_rows)
    queue_.shorten(pass.steps.back(), pass.steps.back().rows() - (piece_rows - choice.piece_rows));
  if (!holdings_.holds(span)) {
    for (const QueuedStep& step : std::exchange(pass.steps, {})) queue_.refuse(step, now);
  }
  return pass;
}

void SpanRunner::launch(const PassChoice& choice, Micros now) {
  passes_.splice(passes_.end(), spare_passes_, spare_passes_.begin());
  SpanPass& pass = passes_.back();
  ++backlog_of(pass).passes;
  backlog_of(pass).on_lane |= choice.on_lane;
  pass.is_urgent = choice.decoding_rows > 0 || tuning_.gathers;
  pass.ranking = {pass.is_urgent ? uint8_t{0} : pass.steps.front().ranking.rank};
  pass.on_lane = choice.on_lane;
  pass.takes_team = choice.takes_team;
  pass.welcomes_help = choice.welcomes_help;
  pass.begin(holdings_.parts[pass.span].weights, now);
  if (pass.on_lane) return;
  executor_->set_background_share(queue_.prompt_share());
  executor_->start(pass);
}

// Decoding and pieces take turns, each by rank and then by age. False if no pass could go on.
bool SpanRunner::advance_on_lane() {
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

void SpanRunner::finish_passes(Micros now) {
  for (auto next = passes_.begin(); next != passes_.end();) {
    const auto pass = next++;
    if (!pass->is_done) continue;
    note_work(*pass);
    if (pass->has_own_pieces()) pieces_move_until_ = now + waits::kCacheRenewal;
    for (const QueuedStep& step : pass->steps) step.open->began = std::min(step.open->began, pass->began());
    note_finished(*pass, now);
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

void SpanRunner::note_work(const SpanPass& pass) {
  Holdings::Part& part = holdings_.parts[pass.span];
  part.rows += pass.rows();
  part.busy_us += pass.busy_us();
  MOEHUB_CHECK(backlog_of(pass).passes > 0 && pass.rows() > 0 && pass.layers_done() > 0);
  --backlog_of(pass).passes;
  backlog_of(pass).on_lane &= !pass.on_lane;
  if (!pass.is_urgent) return;
  // Slow to rise, since a thread that lost its core says nothing about the rows.
  const Micros row_us = std::max<Micros>(1, pass.busy_us() / pass.rows());
  load_.row_us = row_us < load_.row_us ? (load_.row_us + row_us) / 2
                                       : std::min(row_us, load_.row_us + load_.row_us / 4 + 1);
}

void SpanRunner::keep_result(const QueuedStep& step, SealedRows new_rows, Micros now) {
  StreamCache& cache = *step.cache;
  const StepBatch& batch = step.open->batch;
  cache.note_result(step.end, step.hidden, hidden_bytes(context_.config),
                    batch.decoding ? 0 : tuning_.prompt_window + tuning_.pass_prompt_rows);
  if (cache.is_retired()) return;
  cache.note_use({}, now);
  caches_.keep_rows(step.cache, batch, step.step(), step.position, new_rows, now);
}

RunnerPace SpanRunner::pace() const {
  RunnerPace pace{.is_busy = !passes_.empty()};
  for (PartId span = 0; span < context_.layout.spans.size() && pace.expert_ns == 0; ++span) {
    if (holdings_.holds(span)) pace.expert_ns = holdings_.parts[span].weights->trial_expert_ns;
  }
  return pace;
}

// A round of large experts may take many seconds. Pieces that are not in it go with the next.
bool SpanRunner::pieces_move(Micros now) const {
  return now < pieces_move_until_ || std::ranges::any_of(
                                         passes_,
                                         [&](const SpanPass& pass) {
                                           return (pass.has_own_pieces() || tuning_.gathers) &&
                                                  pass.has_ended_a_layer_since(now - waits::kCacheRenewal);
                                         });
}

bool SpanRunner::is_stuck(Micros now) {
  return std::ranges::any_of(passes_, [&](const SpanPass& pass) {
    return pass.on_lane && !pass.can_advance() && now - pass.advanced_at() > waits::kUntilStuck;
  });
}

std::unique_ptr<Actor> make_span_runner(const EngineContext& context, Holdings& holdings) {
  if (context.layout.in_step) return make_lockstep_runner(context, holdings);
  return context.tuning.gathers ? make_gathering_runner(context, holdings)
                                : make_pipeline_runner(context, holdings);
}

}  // namespace moehub
