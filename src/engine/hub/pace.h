#pragma once

#include <algorithm>
#include <cstdint>

#include "plan/settings.h"

namespace moehub {

// Turns how long decoding steps take into what the cluster can spare. Prompts get the time that running
// streams do not need to keep `kept_tokens_per_s`, and new streams are let in while there is such time.
class Pace {
 public:
  explicit Pace(const Settings& settings)
      : kept_period_us_(settings.kept_tokens_per_s == 0 ? 0 : kSecond / settings.kept_tokens_per_s),
        planned_streams_(settings.planned_streams / std::max(1U, settings.hub_lanes)) {}

  // Call a few times a second.
  void note_wire(Micros wire_us) {
    // Slow to rise, so that it is the wire's own time and not that of queues in front of it.
    if (wire_us > 0) least_wire_us_ = least_wire_us_ == 0 ? wire_us : std::min(wire_us, least_wire_us_ + 10);
  }

  Micros kept_period_us() const { return kept_period_us_; }

  // The least time between a stream's steps. Streams that run as fast as they can fill the narrowest place,
  // and then every gap varies with its queue. So a crowd that has slowed down anyway runs to a clock.
  Micros period_us(Micros step_us, uint32_t decoding_streams) const {
    if (!is_crowd(decoding_streams)) return 0;
    const Micros unhurried_us = std::max(kept_period_us_ / 3, least_wire_us_ * 3 / 2);
    return std::min(kept_period_us_, step_us + 3 * (step_us - unhurried_us));
  }

  // The planned streams are always let in, and a large model may never reach the pace.
  bool is_crowd(uint32_t decoding_streams) const {
    return kept_period_us_ > 0 && decoding_streams >= planned_streams_;
  }
  bool is_late(Micros step_us, uint32_t decoding_streams) const {
    return is_crowd(decoding_streams) && step_us > target_us();
  }

  // The percentage of a busy runner's time that pieces should get.
  uint32_t prompt_share(Micros step_us, uint32_t decoding_streams, bool prompts_are_queued) const {
    const int64_t most = prompts_are_queued ? 50 : 33;
    if (!is_crowd(decoding_streams)) return most;
    // A steeper slope would swing. An answer twice as long as its prompt needs about a quarter.
    return std::clamp<int64_t>(25 + 80 * (target_us() - step_us) / target_us(), 12, most);
  }

  // How many streams could keep the pace, if each costs what the present ones do.
  uint32_t room(Micros step_us, uint32_t decoding_streams) const {
    return step_us == 0 ? 0 : std::min<int64_t>(decoding_streams * target_us() / step_us, UINT32_MAX / 16);
  }

 private:
  // Steps must end well before the clock's next beat, or the slower ones would miss it. But a gap that is
  // mostly wire says nothing about how full the workers are.
  Micros target_us() const { return std::max(kept_period_us_ * 5 / 8, least_wire_us_ * 3 / 2); }

  Micros kept_period_us_;
  uint32_t planned_streams_;
  Micros least_wire_us_ = 0;
};

}  // namespace moehub
