#include "groups/lane_time.h"

#include "base/probe.h"
#include "protocol/time_limits.h"

namespace moehub {

std::optional<Micros> LaneTime::wall() const {
  if (!correction_.holds_for(clock_)) return std::nullopt;
  return correction_.wall_offset ? clock_.now() + *correction_.wall_offset : clock_.wall();
}

void LaneTime::when_known(Then then) {
  if (const std::optional<Micros> known = wall()) return then(known);
  MOEHUB_PROBE("groups.waited_for_the_time");
  waiting_.push_back({std::move(then), clock_.now() + kHoldTime});
}

void LaneTime::give_up_waiting() {
  while (!waiting_.empty()) call_first(std::nullopt);
}

void LaneTime::call_first(std::optional<Micros> wall) {
  const Then then = std::move(waiting_.front().then);
  waiting_.pop_front();
  then(wall);
}

Micros LaneTime::poll() {
  while (!waiting_.empty()) {
    const std::optional<Micros> known = wall();
    if (!known && clock_.now() < waiting_.front().until) return waiting_.front().until;
    call_first(known);
  }
  return kNever;
}

}  // namespace moehub
