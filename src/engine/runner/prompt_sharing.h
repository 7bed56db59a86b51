#pragma once

#include <functional>
#include <optional>

#include "engine/experts/dispatcher.h"
#include "engine/runner/aide.h"
#include "engine/runner/crew.h"
#include "engine/runner/round_plan.h"

namespace moehub {

// A runner's part in crews (protocol/crews.h), as a lead or an aide. It has one shared slice at a time, which
// is planned between two rounds, while the runner waits for its streams anyway.
class PromptSharing {
 public:
  // What else the runner is doing.
  struct Work {
    bool is_in_a_pass = false;
    bool computes_own_pieces = false;
    bool can_begin = false;  // a pass with a slice
    bool is_leaving = false;
  };

  PromptSharing(const EngineContext& context, CacheDesk& caches, StepQueue& queue, Dispatcher& dispatcher,
                std::function<RoundFacts()> facts);

  void on_message(const Envelope& envelope);
  void on_link_down(Address peer);
  // Call it before starting a pass. Returns when to look again.
  Micros poll(const Work& work, Micros now);
  void drop_buffers() { rows_ = {}; }

  // No pass should begin only for the first piece, since its aides are about to be ready.
  bool awaits_aides(Micros now) const;
  // Streams that are back early wait a moment for a plan, which would otherwise need a pass of its own.
  Micros plan_awaited_until() const;
  // A pass begins now, so whoever is ready will do.
  void plan(Micros now);
  // One that is planned and in no pass yet, or null.
  SharedSlice* waiting_slice() { return stage_ == Stage::kPlanned ? slice() : nullptr; }
  // Gives that slice to a pass. If this runner leads it, its step is appended.
  SharedSlice* take_slice(std::vector<QueuedStep>& steps);
  // That pass is done. A lead's `steps` lose the slice's, which is finished or put back.
  void finish_slice(std::vector<QueuedStep>& steps, bool has_output, Micros now);

 private:
  // Of the slice, if there is one.
  enum class Stage : uint8_t { kPlanned, kInAPass, kComputed };

  SharedSlice* slice();
  bool refuses() const { return work_.is_leaving || queue_.has_pieces(); }
  void drop_waiting_slice(Micros now);
  const QueuedStep* piece_to_share(Micros now) const;
  Micros time_to_gather() const;
  void gather_crew(Micros now);
  void keep_led_rows(const QueuedStep& step, SealedRows rows, Micros now);

  EngineContext context_;
  CacheDesk& caches_;
  StepQueue& queue_;
  Dispatcher& dispatcher_;
  std::function<RoundFacts()> facts_;
  Crew crew_{context_};
  Aide aide_{context_, caches_, queue_};
  std::optional<SharedSlice> led_;
  std::vector<QueuedStep> led_step_;  // until its pass begins
  Stage stage_ = Stage::kPlanned;
  Work work_;                        // at the last poll
  Micros gathering_since_ = kNever;  // the later of the last pass's end and the last ask; never in a pass
  Micros gathered_at_ = kNever;      // at the latest
  // After a slice has been given up, the runner leads none for a while.
  Micros rest_us_ = 0;
  Micros rests_until_ = 0;
  SliceRows rows_;
};

}  // namespace moehub
