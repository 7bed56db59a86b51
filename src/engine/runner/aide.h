#pragma once

#include <deque>
#include <optional>

#include "engine/runner/shared_slice.h"
#include "engine/runner/step_queue.h"

namespace moehub {

// A runner as an aide in another's crew. It computes on its copy of the stream's cache, which is a spare one
// unless it is a mirror.
class Aide {
 public:
  Aide(const EngineContext& context, CacheDesk& caches, StepQueue& queue)
      : context_(context), caches_(caches), queue_(queue) {}

  void on_ask(Address lead, const AskForAid& ask, Micros now);
  void on_plan(Address lead, SlicePlan plan);
  // Of no known slice. Another aide may have had the plan sooner.
  void on_early_rows(Address from, const SliceRows& rows);
  void on_dismissal(Address lead, const CacheName& name);
  void on_link_down(Address peer);
  // Tells the lead what has changed. `at_best` is what the runner's other work allows.
  Micros poll(Aid at_best, Micros now);
  bool expects_a_plan() const { return seat_ && !slice; }
  // Once no pass has it, or will.
  void end_slice(Micros now);

  std::optional<SharedSlice> slice;

 private:
  struct Seat {
    Address lead;
    CachePtr cache;
    Stamp stamp;
    uint32_t number = 0;
    bool is_mirror = false;
    Micros asked_at = 0;
    std::optional<uint32_t> position;  // of the next slice, until that is planned
    Aid told = Aid::kNotYet;
  };

  bool can_begin_at(uint32_t position) const;
  void resign();
  void leave();

  const EngineContext& context_;
  CacheDesk& caches_;
  StepQueue& queue_;
  std::optional<Seat> seat_;
  // From a lead with a better claim, while the present one may be planning with this runner.
  std::optional<std::pair<Address, AskForAid>> put_off_;
  std::deque<std::pair<Address, SliceRows>> early_rows_;
};

}  // namespace moehub
