#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "engine/runner/shared_slice.h"
#include "engine/runner/step_queue.h"

namespace moehub {

// A runner as a lead: the aides that it has for one of its prompts.
class Crew {
 public:
  explicit Crew(const EngineContext& context);

  // From ask() until deal().
  bool is_asking() const { return is_asking_; }
  bool has_asked_about(const QueuedStep& piece) const;
  // For the slice at the front of `piece`. It keeps its aides if they are among the `runners`, and asks
  // others until it has `wanted`.
  void ask(const QueuedStep& piece, std::vector<Address> runners, uint32_t wanted);
  void on_offer(Address from, const AidOffer& offer);
  void on_link_down(Address peer);
  void dismiss();

  bool has(Address runner) const { return std::ranges::count(seats_, runner, &Seat::aide) > 0; }
  uint32_t aides() const { return seats_.size() - count(Aid::kRefused); }
  uint32_t ready_aides() const { return count(Aid::kReady); }
  // Deals `rows` among the ready aides and this runner, and returns this one's plan.
  SlicePlan deal(const QueuedStep& rows);

 private:
  struct Seat {
    Address aide;
    Aid aid = Aid::kRefused;  // if it is empty
  };
  struct Candidate {
    Address runner;
    bool insists = false;
  };

  uint32_t count(Aid aid) const { return std::ranges::count(seats_, aid, &Seat::aid); }
  void seat(Candidate candidate, uint32_t number);
  void fill_seats();

  const EngineContext& context_;
  AskForAid ask_;
  bool is_asking_ = false;
  std::vector<Seat> seats_;
  std::deque<Candidate> candidates_;
  uint64_t next_slice_;
};

}  // namespace moehub
