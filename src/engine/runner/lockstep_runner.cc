#include "engine/runner/gathering.h"
#include "engine/runner/prompt_sharing.h"
#include "engine/runner/span_runner.h"
#include "engine/runner/work_meter.h"

namespace moehub {
namespace {

// Each reads the dense weights again.
constexpr size_t kMostPassesInARound = 4;

class LockstepRunner final : public SpanRunner {
 public:
  LockstepRunner(const EngineContext& context, Holdings& holdings)
      : SpanRunner(context, holdings), sharing_(context, caches_, queue_, dispatcher_), gathering_(context) {}

  void on_message(const Envelope& envelope) override {
    SpanRunner::on_message(envelope);
    if (tuning_.has_crews) sharing_.on_message(envelope);
  }

  void on_link_down(Address peer) override {
    dispatcher_.on_link_down(peer);
    sharing_.on_link_down(peer);
    caches_.on_link_down(peer);
  }

  void drop_buffers() override {
    SpanRunner::drop_buffers();
    sharing_.drop_buffers();
  }

 private:
  Micros start_passes(Micros now) override {
    dispatcher_.lockstep().set_has_prompt(has_prompt_for_next_round());
    const Micros shared_at = tuning_.has_crews ? share_prompts(now) : kNever;
    return std::min(shared_at, start_pass(now));
  }

  // In a single stage, steps that come just too late can catch up with the round, and streams that are back
  // need not wait for a pass that has fallen behind. But they do wait for one that is about to end.
  bool may_begin(bool decoding) const {
    if (passes_.empty()) return true;
    if (context_.layout.spans.size() > 1 || passes_.size() >= kMostPassesInARound) return false;
    const auto is_in_the_way = [&](const SpanPass& pass) {
      return pass.layers_done() + 1 == context_.config.layers || (!decoding && pass.has_own_pieces());
    };
    return std::ranges::none_of(passes_, is_in_the_way) &&
           ((decoding && gathering_.expects_streams()) ||
            passes_.front().layers_done() + 1 < layers_to_catch_up(context_.layout.spans[0], decoding));
  }

  Slicing slicing(PartId span, Micros now) {
    note_load();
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

  // Usually one pass at a time, with prompts riding along. Returns when to look again.
  Micros start_pass(Micros now) {
    const bool decodes = queue_.ready_rows(true) > 0 && may_begin(true);
    const bool takes_pieces = queue_.ready_rows(false) > 0 && may_begin(false);
    if (!decodes && !sharing_.waiting_slice() && (!takes_pieces || sharing_.awaits_aides(now))) return kNever;
    const std::deque<QueuedStep>& line = queue_.ready_steps(true);
    const Micros begin_at =
        std::max(gathering_.begin_at(line, !passes_.empty()), sharing_.plan_awaited_until());
    if (now < begin_at) return begin_at;
    const PartId span = sharing_.waiting_slice() ? 0 : choose_span(decodes, takes_pieces);
    if (takes_pieces) sharing_.plan(slicing(span, now), now);
    const PassChoice choice{
        .decoding_rows = gathering_.rows_to_take(line),
        .piece_rows = takes_pieces && !sharing_.waiting_slice() ? slicing(span, now).rows(1) : 0,
        .on_lane = true,
        .takes_team = true};
    SpanPass& pass = take_steps(choice, span, now);
    pass.slice = sharing_.take_slice(pass.steps);
    if (pass.steps.empty() && !pass.slice) return 0;
    launch(choice, now);
    if (tuning_.has_crews) work_.note_begun(passes_);
    gathering_.note_begun(pass.steps, now);
    if (pass.decodes()) streams_ = std::max(pass.streams(), load_.decoding.passes > 1 ? streams_ : 0);
    dispatcher_.lockstep().note_pass_begun(pass.span, now);
    return 0;
  }

  bool has_prompt_for_next_round() const {
    return queue_.ready_rows(false) > 0 || std::ranges::any_of(passes_, [](const SpanPass& pass) {
             return pass.has_own_pieces() && !pass.steps.back().needs_output();
           });
  }

  void note_finished(SpanPass& pass, Micros now) override {
    if (tuning_.has_crews) work_.note_finished(pass, now);
    gathering_.note_finished(pass.steps, (now - pass.began()) / pass.layers_done(), now);
    dispatcher_.lockstep().keep_place(pass.span, gathering_.place_kept_until());
    if (pass.slice) sharing_.finish_slice(pass.steps, pass.has_part(), now);
  }

  void add_load(Located& answer) override {
    if (std::ranges::any_of(answer.offers, &SpanOffer::length))
      gathering_.expect_a_move(context_.clock.now());
    answer.has_long_prompt = queue_.has_pieces();
    answer.pace = pace();
  }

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
  uint32_t streams_ = 0;  // that decoded here in the latest round
};

}  // namespace

std::unique_ptr<Actor> make_lockstep_runner(const EngineContext& context, Holdings& holdings) {
  return std::make_unique<LockstepRunner>(context, holdings);
}

}  // namespace moehub
