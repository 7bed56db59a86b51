#include "engine/runner/span_runner.h"
#include "engine/tuning/waits.h"

namespace moehub {
namespace {

class PipelineRunner final : public SpanRunner {
 public:
  PipelineRunner(const EngineContext& context, Holdings& holdings) : SpanRunner(context, holdings) {}

 private:
  Micros start_passes(Micros now) override {
    const std::deque<QueuedStep>& line = queue_.ready_steps(true);
    load_.streams_are_returning = tuning_.runs_at_hubs && !line.empty() &&
                                  line.back().open->arrived < decoded_at_ &&
                                  now < decoded_at_ + waits::kLongestReturn;
    for (;;) {
      note_load();
      const std::optional<PassChoice> choice = choose_pass(load_, tuning_);
      if (!choice) return load_.streams_are_returning ? decoded_at_ + waits::kLongestReturn : kNever;
      if (take_steps(*choice, queue_.next_span(choice->decoding_rows > 0), now).steps.empty()) continue;
      if (choice->decoding_rows == 0 && load_.piece_position >= kLongContext)
        long_prompt_until_ = now + waits::kNextPiece;
      launch(*choice, now);
    }
  }

  void note_finished(SpanPass& pass, Micros now) override {
    if (pass.is_urgent) decoded_at_ = now;
  }

  void add_load(Located& answer) override {
    answer.has_long_prompt = context_.clock.now() < long_prompt_until_;
  }

  Micros decoded_at_ = 0;  // when the last decoding pass ended
  Micros long_prompt_until_ = 0;
};

}  // namespace

std::unique_ptr<Actor> make_pipeline_runner(const EngineContext& context, Holdings& holdings) {
  return std::make_unique<PipelineRunner>(context, holdings);
}

}  // namespace moehub
