#pragma once

#include <optional>
#include <random>

#include "engine/hub/route_table.h"
#include "model/weights.h"

namespace moehub {

// Tries the runners that have lost their streams for computing slowly with made-up steps, one at a time, and
// ends the rest of one that is quick again. Such a step runs through one span, and nobody waits for it.
class TrialSteps {
 public:
  TrialSteps(const EngineContext& context, const HeadWeights& head, RouteTable& routes);

  // True if it was a trial's result.
  bool take(const Envelope& envelope, Micros now);
  // It needs no alarm, since trials matter only while steps keep the hub awake.
  void poll(Micros now);

 private:
  struct Trial {
    RouteTable::Resting of;
    uint32_t quick_in_a_row = 0;
    uint64_t serial = 0;
    Step step;
  };

  void send(const RouteTable::Resting& resting, uint32_t quick_in_a_row, Micros now);
  void end(Micros now);

  EngineContext context_;
  const HeadWeights& head_;
  RouteTable& routes_;
  std::mt19937_64 random_;
  std::optional<Trial> trial_;
  Micros due_ = 0;  // for the next trial, or to give up on this one
};

}  // namespace moehub
