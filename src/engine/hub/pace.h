#pragma once

#include <algorithm>
#include <cstdint>

#include "engine/context.h"

namespace moehub {

// Turns how long decoding steps take into what the cluster can spare. Prompts get the time that running
// streams do not need to keep `kept_tokens_per_s`, and new streams are let in while there is such time.
class Pace {
 public:
  explicit Pace(const EngineContext& context)
      : kept_period_us_(
            context.settings.kept_tokens_per_s == 0 ? 0 : kSecond / context.settings.kept_tokens_per_s),
        planned_streams_(context.settings.planned_streams / std::max(1U, context.settings.hub_lanes)) {}

  // Call a few times a second.
  void note_wire(Micros wire_us) {
    // Slow to rise, so that it is the wire's own time and not that of queues in front of it.
    if (wire_us > 0) least_wire_us_ = least_wire_us_ == 0 ? wire_us : std::min(wire_us, least_wire_us_ + 10);
  }

  Micros kept_period_us() const { return kept_period_us_; }

  Micros period_us(Micros step_us) const {
    static const long percent = std::getenv("K_PACE") ? std::atol(std::getenv("K_PACE")) : 0;
    return std::min(kept_period_us_, step_us * percent / 100 - kept_period_us_ / 2);
  }

  // The percentage of a busy runner's time that pieces should get.
  uint32_t prompt_share(Micros step_us, uint32_t decoding_streams, bool prompts_are_queued) const {
    const int64_t most = prompts_are_queued ? 50 : 33;
    // The planned streams are always let in, and a large model may never reach the pace.
    if (kept_period_us_ == 0 || decoding_streams < planned_streams_) return most;
    // A steeper slope would swing. An answer twice as long as its prompt needs about a quarter.
    return std::clamp<int64_t>(25 + 80 * (target_us() - step_us) / target_us(), 12, most);
  }

  // How many streams could keep the pace, if each costs what the present ones do.
  uint32_t room(Micros step_us, uint32_t decoding_streams) const {
    return step_us == 0 ? 0 : std::min<int64_t>(decoding_streams * target_us() / step_us, UINT32_MAX / 16);
  }

 private:
  // A gap that is mostly wire says nothing about how full the workers are.
  Micros target_us() const { static const long percent = std::getenv("K_FILL") ? std::atol(std::getenv("K_FILL")) : 100; return std::max(kept_period_us_ * percent / 100, least_wire_us_ * 3 / 2); }

  Micros kept_period_us_;
  uint32_t planned_streams_;
  Micros least_wire_us_ = 0;
};

}  // namespace moehub
