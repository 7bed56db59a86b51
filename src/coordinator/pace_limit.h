#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "plan/settings.h"
#include "protocol/driving.h"

namespace moehub {

// How many streams one coordinator may run: as many as its hubs have room for at `kept_tokens_per_s`. The
// planned number is always let in, because a large model may never reach that pace.
class PaceLimit {
 public:
  explicit PaceLimit(const Settings& settings) : settings_(settings) {}

  void on_report(Lane hub, const HubReport& report) {
    Hub& known = hubs_[hub];
    // Room swings with each crowd of prompts.
    known.room += (int64_t{report.room_streams} - known.room) / 4;
    known.decoding = report.decoding_streams;
  }

  uint32_t streams() const {
    if (settings_.kept_tokens_per_s == 0) return settings_.max_running_streams;
    Hub all;
    for (const Hub& hub : hubs_) all = {all.room + hub.room, all.decoding + hub.decoding};
    // What a new stream costs shows only once its prompt is done, so only so many are let in at once.
    const int64_t limit =
        std::min(all.room, all.decoding + std::max<int64_t>(kLeastNewcomers, all.decoding / 16));
    return std::min<int64_t>(std::max<int64_t>(limit, settings_.planned_streams),
                             settings_.max_running_streams);
  }

 private:
  static constexpr int64_t kLeastNewcomers = 48;

  struct Hub {
    int64_t room = 0;
    int64_t decoding = 0;
  };

  Settings settings_;
  std::array<Hub, kLaneLimit> hubs_{};
};

}  // namespace moehub
