#include "engine/experts/pace_meter.h"
#include "engine/runner/gathering.h"
#include "engine/runner/span_runner.h"

namespace moehub {
namespace {

class GatheringRunner final : public SpanRunner {
 public:
  GatheringRunner(const EngineContext& context, Holdings& holdings)
      : SpanRunner(context, holdings), gathering_(context, queue_) {}

 private:
  // One pass at a time, with prompts riding along.
  Micros start_passes(Micros now) override {
    const bool decodes = queue_.ready_rows(true) > 0;
    const bool takes_pieces = queue_.ready_rows(false) > 0;
    if (!passes_.empty() || (!decodes && !takes_pieces)) return kNever;
    if (const Micros begin_at = gathering_.begin_at(0); now < begin_at) return begin_at;
    const PartId span = choose_span(decodes, takes_pieces);
    const PassChoice choice{.decoding_rows = gathering_.rows_to_take(),
                            .piece_rows = takes_pieces ? tuning_.pass_prompt_rows : 0,
                            .on_lane = !executor_ || tuning_.remote_experts,
                            .takes_team = tuning_.heavy || tuning_.remote_experts};
    const SpanPass& pass = take_steps(choice, span, now);
    if (pass.steps.empty()) return 0;
    gathering_.note_begun(pass.steps, now);
    launch(choice, now);
    return 0;
  }

  void note_finished(SpanPass& pass, Micros now) override {
    if (tuning_.is_paced) pace_.add_pass(context_.config, pass.rows(), pass.layers_done(), pass.busy_us());
    gathering_.note_finished(pass.steps, (now - pass.began()) / pass.layers_done(), now);
  }

  void add_load(Located& answer) override {
    if (std::ranges::any_of(answer.offers, &SpanOffer::length))
      gathering_.expect_a_move(context_.clock.now());
  }

  RunnerPace pace() const override {
    RunnerPace pace = SpanRunner::pace();
    if (pace_.expert_ns() > 0) pace.expert_ns = pace_.expert_ns();
    return pace;
  }

  Gathering gathering_;
  PaceMeter pace_;
};

}  // namespace

std::unique_ptr<Actor> make_gathering_runner(const EngineContext& context, Holdings& holdings) {
  return std::make_unique<GatheringRunner>(context, holdings);
}

}  // namespace moehub
