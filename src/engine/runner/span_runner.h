#pragma once

#include <list>
#include <memory>

#include "engine/cache/cache_desk.h"
#include "engine/runner/pass_choice.h"
#include "engine/runner/span_pass.h"

namespace moehub {

// What every runner has: the queue of steps, their caches, and the passes that take steps through a span.
// A subclass decides when a pass begins and which steps it takes.
class SpanRunner : public Actor {
 public:
  void on_message(const Envelope& envelope) override;
  void on_link_down(Address peer) override;
  Micros poll() final;
  void drop_buffers() override;

 protected:
  SpanRunner(const EngineContext& context, Holdings& holdings);

  // Returns when to look again.
  virtual Micros start_passes(Micros now) = 0;
  // Called while the pass still has its steps.
  virtual void note_finished(SpanPass& pass, Micros now) = 0;
  // Completes the answer to a hub that looks for a stream's rows.
  virtual void add_load(Located& answer) = 0;
  // Finished steps wait until then for their tokens to be drawn.
  virtual Micros draws_begin_at() { return 0; }
  virtual RunnerPace pace() const;
  virtual bool is_stuck(Micros now);

  // The pass that launch() will start, with the steps that `choice` asks for.
  SpanPass& take_steps(const PassChoice& choice, PartId span, Micros now);
  void launch(const PassChoice& choice, Micros now);
  // A piece rides only with its own span's streams, and there may be none.
  PartId choose_span(bool decodes, bool takes_pieces);
  void note_load();

  EngineContext context_;
  const Tuning& tuning_ = context_.tuning;
  Holdings& holdings_;
  Executor* executor_;
  CacheDesk caches_;
  StepQueue queue_;
  Dispatcher dispatcher_;
  RunnerLoad load_;
  std::list<SpanPass> passes_;  // under way, oldest first

 private:
  Backlog& backlog_of(const SpanPass& pass) { return pass.decodes() ? load_.decoding : load_.pieces; }
  bool advance_on_lane();
  void finish_passes(Micros now);
  void note_work(const SpanPass& pass);
  void keep_result(const QueuedStep& step, SealedRows new_rows, Micros now);
  bool pieces_move(Micros now) const;

  std::list<SpanPass> spare_passes_;
  uint32_t pieces_passed_ = 0;  // in a row
  bool last_was_urgent_ = false;
  Micros pieces_move_until_ = 0;
};

// For small experts: several passes are under way, and each begins as soon as it can.
std::unique_ptr<Actor> make_pipeline_runner(const EngineContext& context, Holdings& holdings);
// For large experts that each runner reads for itself.
std::unique_ptr<Actor> make_gathering_runner(const EngineContext& context, Holdings& holdings);
// For runners that share each read of an expert (engine/experts/ticks.h).
std::unique_ptr<Actor> make_lockstep_runner(const EngineContext& context, Holdings& holdings);

}  // namespace moehub
