#include "engine/experts/pace_meter.h"
#include "engine/runner/gathering.h"
#include "engine/runner/span_runner.h"
#include "engine/waits.h"

namespace moehub {
namespace {

// To a hub on the same lane and back.
constexpr Micros kLongestReturn = kMillisecond;

class PipelineRunner final : public SpanRunner {
 public:
  PipelineRunner(const EngineContext& context, Holdings& holdings)
      : SpanRunner(context, holdings), gathering_(context, queue_) {}

 private:
  Micros start_passes(Micros now) override {
    return tuning_.gathers ? start_gathered_pass(now) : start_chosen_passes(now);
  }

  Micros start_chosen_passes(Micros now) {
    const std::deque<QueuedStep>& line = queue_.ready_steps(true);
    load_.streams_are_returning = tuning_.runs_at_hubs && !line.empty() &&
                                  line.back().open->arrived < decoded_at_ &&
                                  now < decoded_at_ + kLongestReturn;
    for (;;) {
      note_load();
      const std::optional<PassChoice> choice = choose_pass(load_, tuning_);
      if (!choice) return load_.streams_are_returning ? decoded_at_ + kLongestReturn : kNever;
      if (take_steps(*choice, queue_.next_span(choice->decoding_rows > 0), now).steps.empty()) continue;
      if (choice->decoding_rows == 0 && load_.piece_position >= kLongContext)
        long_prompt_until_ = now + waits::kNextPiece;
      launch(*choice, now);
    }
  }

  // One pass at a time, with prompts riding along.
  Micros start_gathered_pass(Micros now) {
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
    if (is_paced(context_.config, context_.layout))
      pace_.add_pass(context_.config, pass.rows(), pass.layers_done(), pass.busy_us());
    if (pass.is_urgent) decoded_at_ = now;
    if (tuning_.gathers) gathering_.note_finished(pass.steps, (now - pass.began()) / pass.layers_done(), now);
  }

  void add_load(Located& answer) override {
    const Micros now = context_.clock.now();
    if (std::ranges::any_of(answer.offers, &SpanOffer::length)) gathering_.expect_a_move(now);
    answer.has_long_prompt = now < long_prompt_until_;
    answer.pace = pace();
  }

  RunnerPace pace() const override {
    RunnerPace pace = SpanRunner::pace();
    if (pace_.expert_ns() > 0) pace.expert_ns = pace_.expert_ns();
    return pace;
  }

  Gathering gathering_;
  PaceMeter pace_;
  Micros decoded_at_ = 0;  // when the last decoding pass ended
  Micros long_prompt_until_ = 0;
};

}  // namespace

std::unique_ptr<Actor> make_pipeline_runner(const EngineContext& context, Holdings& holdings) {
  return std::make_unique<PipelineRunner>(context, holdings);
}

}  // namespace moehub
