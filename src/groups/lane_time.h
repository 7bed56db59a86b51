#pragma once

#include <deque>
#include <functional>
#include <optional>

#include "protocol/groups.h"

namespace moehub {

// The time by which an API lane dates new streams: this machine's, or the coordinators' if that is far from
// it. The lane does not know the time until its control lane has checked the clock, at the start and after
// each jump.
class LaneTime final : public Actor {
 public:
  // Given nothing if the time did not become known soon.
  using Then = std::function<void(std::optional<Micros> wall)>;

  explicit LaneTime(const Clock& clock) : clock_(clock) {}

  // Empty while it is not known.
  std::optional<Micros> wall() const;
  // Calls `then` once: at once if the time is known, and otherwise from this actor.
  void when_known(Then then);
  void give_up_waiting();

  void on_message(const Envelope& envelope) override { envelope.read(correction_); }
  Micros poll() override;

 private:
  struct Waiting {
    Then then;
    Micros until = 0;
  };

  void call_first(std::optional<Micros> wall);

  const Clock& clock_;
  ClockCorrection correction_;
  std::deque<Waiting> waiting_;
};

}  // namespace moehub
