#pragma once

#include <algorithm>
#include <cstdint>

#include "plan/settings.h"

namespace moehub {

// How many streams one coordinator may run. A full cluster makes about as many tokens a second however many
// streams share them, so that rate says how many can each have `kept_tokens_per_s`. The planned number is
// always let in, because a large model may never reach that pace.
class PaceLimit {
 public:
  PaceLimit(const Settings& settings, Micros now) : settings_(settings), counting_since_(now) {}

  void count_token() { ++tokens_; }

  uint32_t streams(Micros now) {
    if (settings_.kept_tokens_per_s == 0) return settings_.max_running_streams;
    if (now - counting_since_ >= kPeriod) {
      const int64_t rate = tokens_ * kSecond / (now - counting_since_);
      // Slow to rise: a good moment would let in a crowd whose prompts then hold up everyone.
      const bool rises_past_planned = rate > tokens_per_s_ && streams_at_pace() > settings_.planned_streams;
      tokens_per_s_ += (rate - tokens_per_s_) / (rises_past_planned ? 16 : 4);
      tokens_ = 0;
      counting_since_ = now;
    }
    return std::min<int64_t>(std::max<int64_t>(streams_at_pace(), settings_.planned_streams),
                             settings_.max_running_streams);
  }

 private:
  static constexpr Micros kPeriod = 250 * kMillisecond;

  int64_t streams_at_pace() const { return tokens_per_s_ / settings_.kept_tokens_per_s; }

  Settings settings_;
  Micros counting_since_;
  int64_t tokens_ = 0;
  int64_t tokens_per_s_ = 0;
};

}  // namespace moehub
