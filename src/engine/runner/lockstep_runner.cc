#include "base/probe.h"
#include "engine/runner/gathering.h"
#include "engine/runner/prompt_sharing.h"
#include "engine/runner/span_runner.h"
#include "engine/runner/work_meter.h"
#include "engine/tuning/costs.h"
#include "engine/tuning/rounds.h"

namespace moehub {
namespace {

bool is_late_in_a_prompt(const SpanPass& pass) {
  if (pass.slice) return pass.slice->cache()->rows().length() > kLongContext;
  return pass.has_own_pieces() && pass.steps.back().position > kLongContext;
}

class LockstepRunner final : public SpanRunner {
 public:
  LockstepRunner(const EngineContext& context, Holdings& holdings)
      : SpanRunner(context, holdings),
        sharing_(context, caches_, queue_, dispatcher_, [this] { return facts(0, context_.clock.now()); }),
        gathering_(context, queue_) {}

  void on_message(const Envelope& envelope) override {
    SpanRunner::on_message(envelope);
    if (tuning_.has_crews) sharing_.on_message(envelope);
  }

  void on_link_down(Address peer) override {
    SpanRunner::on_link_down(peer);
    sharing_.on_link_down(peer);
  }

  void drop_buffers() override {
    SpanRunner::drop_buffers();
    sharing_.drop_buffers();
  }

 private:
  Micros start_passes(Micros now) override {
    dispatcher_.lockstep().set_has_prompt(has_prompt_for_next_round());
    const Micros shared_at = tuning_.has_crews ? share_prompts(now) : kNever;
    const Micros begin_at = start_round(now);
    if (queue_.drawing() == 0)
      dispatcher_.lockstep().keep_place(
          std::max(gathering_.place_kept_until(), begin_at == kNever ? 0 : begin_at));
    return std::min(shared_at, begin_at);
  }

  bool is_about_to_end(const SpanPass& pass) const {
    return pass.layers_done() + 1 == context_.config.layers;
  }

  // The passes of a round end within a layer of each other, and should share one reading of the head.
  Micros draws_begin_at() override {
    const auto last = std::ranges::find_if(passes_, [&](const SpanPass& it) { return is_about_to_end(it); });
    return last == passes_.end() ? 0 : last->advanced_at() + dispatcher_.lockstep().patience();
  }

  // In a single stage, steps that come just too late can catch up with the round, and streams that are back
  // need not wait for a pass that has fallen behind. But they do wait for one that is about to end.
  bool may_begin(bool decoding) const {
    if (passes_.empty()) return true;
    if (context_.layout.spans.size() > 1 || passes_.size() >= kMostPassesInARound) return false;
    // Passes that no tick joins can overlap for good, and a piece begins only with a round.
    if (decoding && passes_ahead_of_pieces_ >= kMostPassesInARound) return false;
    const auto is_in_the_way = [&](const SpanPass& pass) {
      return is_about_to_end(pass) || (!decoding && pass.has_own_pieces());
    };
    return std::ranges::none_of(passes_, is_in_the_way) &&
           ((decoding && gathering_.expects_streams()) ||
            passes_.front().layers_done() + 1 < layers_to_catch_up(context_.layout.spans[0], decoding));
  }

  WaitingPiece first_piece() const {
    if (queue_.ready_steps(false).empty()) return {};
    const QueuedStep& piece = queue_.ready_steps(false).front();
    return {piece.position, piece.rows(), piece.rows_of_prompt_after(), queue_.ready_rows(false),
            queue_.prompt_share()};
  }

  RoundFacts facts(PartId span, Micros now) {
    const Lockstep& lockstep = dispatcher_.lockstep();
    const std::vector<Address>& runners = dispatcher_.holders().runners(span);
    const bool are_away = load_.decoding.passes > 0 || gathering_.awaits_streams(now);
    RoundFacts facts{.model = context_.config,
                     .streams = std::max<uint32_t>(queue_.ready_steps(true).size(), are_away ? streams_ : 0),
                     .piece = first_piece(),
                     .team = lockstep.others_load(span, now),
                     .planned_streams = context_.settings.planned_streams,
                     .runners = std::max<uint32_t>(runners.size(), 1),
                     .place = static_cast<uint32_t>(std::ranges::count_if(
                         runners, [&](Address it) { return it < context_.transport.self(); })),
                     .servers = std::max<uint32_t>(dispatcher_.holders().team(span).size(), 1),
                     .costs = {lockstep.round_trip_us(span), attention_row_us_, lockstep.expert_costs(),
                               lockstep.idle_round_trip_us(span)}};
    facts.team.streams += facts.streams;
    facts.team.prompts += facts.piece.rows > 0;
    return facts;
  }

  Micros share_prompts(Micros now) {
    const bool holds_span = holdings_.holds(0);
    return sharing_.poll({.is_in_a_pass = !passes_.empty(),
                          .computes_own_pieces = std::ranges::any_of(passes_, &SpanPass::has_own_pieces),
                          .can_begin = holds_span && may_begin(false),
                          .is_leaving = holdings_.draining},
                         now);
  }

  // Or joins the one that has just begun. Returns when to look again.
  Micros start_round(Micros now) {
    const bool decodes = queue_.ready_rows(true) > 0 && may_begin(true);
    const bool takes_pieces = queue_.ready_rows(false) > 0 && may_begin(false);
    if (!decodes && !sharing_.waiting_slice() && (!takes_pieces || sharing_.awaits_aides(now))) return kNever;
    const Micros begin_at = std::max(gathering_.begin_at(passes_.size()), sharing_.plan_awaited_until());
    if (now < begin_at) return begin_at;
    const PartId span = sharing_.waiting_slice() ? 0 : choose_span(decodes, takes_pieces);
    if (takes_pieces) sharing_.plan(now);
    const bool shares = sharing_.waiting_slice() != nullptr;
    const RoundPlan plan = plan_round(facts(span, now));
    const bool is_alone = dispatcher_.lockstep().goes_alone(span, plan.is_quicker_alone && !shares, now);
    const uint32_t stream_rows = gathering_.rows_to_take();
    const uint32_t piece_rows = takes_pieces && !shares ? plan.slice_rows : 0;
    const bool pieces_wait = queue_.ready_rows(false) > 0 && !takes_pieces && !shares &&
                             std::ranges::none_of(passes_, &SpanPass::has_own_pieces);
    passes_ahead_of_pieces_ = pieces_wait ? passes_ahead_of_pieces_ + 1 : 0;
    const bool streams_go_second = !is_alone && plan.micro_batch_of_streams == 1;
    start_pass(span, 0, streams_go_second ? 0 : stream_rows, piece_rows, is_alone, now);
    if (streams_go_second) start_pass(span, 1, stream_rows, 0, is_alone, now);
    return 0;
  }

  void start_pass(PartId span, uint32_t micro_batch, uint32_t stream_rows, uint32_t piece_rows, bool is_alone,
                  Micros now) {
    const PassChoice choice{
        .decoding_rows = stream_rows, .piece_rows = piece_rows, .on_lane = true, .takes_team = true};
    SpanPass& pass = take_steps(choice, span, now);
    pass.slice = sharing_.take_slice(pass.steps);
    if (pass.steps.empty() && !pass.slice) return;
    if (micro_batch > 0) MOEHUB_PROBE("engine.second_micro_batch");
    launch(choice, now);
    pass.exchange().micro_batch = micro_batch;
    dispatcher_.lockstep().begin(pass.exchange(), span, is_alone, now);
    if (tuning_.has_crews) work_.note_begun(passes_);
    gathering_.note_begun(pass.steps, now);
    if (pass.decodes()) streams_ = std::max(pass.streams(), load_.decoding.passes > 1 ? streams_ : 0);
  }

  bool has_prompt_for_next_round() const {
    return queue_.ready_rows(false) > 0 || std::ranges::any_of(passes_, [](const SpanPass& pass) {
             return pass.has_own_pieces() && !pass.steps.back().needs_output();
           });
  }

  void note_finished(SpanPass& pass, Micros now) override {
    if (tuning_.has_crews) work_.note_finished(pass, now);
    // Slow to rise, since a thread that lost its core says nothing about the rows. Nor does a long prompt.
    const double most_rise = is_late_in_a_prompt(pass) ? 1 : 1.01;
    if (const double us = pass.before_calls_us() / (pass.rows() + kDenseRowsWorthARead) / pass.layers_done();
        us > 0)
      attention_row_us_ = std::min(us, most_rise * attention_row_us_.value_or(us));
    gathering_.note_finished(pass.steps, (now - pass.began()) / pass.layers_done(), now);
    dispatcher_.lockstep().end(pass.exchange(), pass.span);
    if (pass.slice) sharing_.finish_slice(pass.steps, pass.has_part(), now);
  }

  void add_load(Located& answer) override { answer.has_long_prompt = queue_.has_pieces(); }

  RunnerPace pace() const override {
    RunnerPace pace = SpanRunner::pace();
    if (tuning_.has_crews) work_.tell(pace, context_.clock.now());
    return pace;
  }

  // A pass may rightly wait for a whole round.
  bool is_stuck(Micros now) override { return dispatcher_.is_stalled() && SpanRunner::is_stuck(now); }

  PromptSharing sharing_;
  Gathering gathering_;
  WorkMeter work_{context_.config};
  std::optional<double> attention_row_us_;  // see RoundCosts
  uint32_t streams_ = 0;                    // that decoded here in the latest round
  size_t passes_ahead_of_pieces_ = 0;       // in a row
};

}  // namespace

std::unique_ptr<Actor> make_lockstep_runner(const EngineContext& context, Holdings& holdings) {
  return std::make_unique<LockstepRunner>(context, holdings);
}

}  // namespace moehub
