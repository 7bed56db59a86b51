#pragma once

#include <algorithm>
#include <cstdint>

#include "base/clock.h"
#include "model/config.h"
#include "plan/cost_model.h"

namespace moehub {

// The engine's sizes and waits that depend on the model.
struct Tuning {
  explicit Tuning(const ModelConfig& config, bool one_busy_copy = false) : one_busy_copy(one_busy_copy) {
    const auto expert_bytes = static_cast<int64_t>(config.expert_weights());
    const int64_t bytes_per_token = expert_bytes * (config.experts_per_token + 1) * config.layers;
    heavy = is_heavy(config);
    large_experts = has_large_experts(config);
    piece_rows = heavy ? 64 : 32;
    constexpr int64_t kSlowestBytesPerMicro = 125;
    // The upper bound lets a lost step be sent again well before its reader is told of a stall.
    patience_us = std::clamp(bytes_per_token / kSlowestBytesPerMicro, 200 * kMillisecond, 5 * kSecond);
    constexpr int64_t kOneCoreBytesPerMicro = 10'000;
    least_silence_us = expert_bytes * config.experts / kOneCoreBytesPerMicro;
    // Each sign of life wakes two lanes, on cores that the busy copies need.
    quiet_us = one_busy_copy ? 2 * kMillisecond : 400;
    if (one_busy_copy) least_silence_us = std::max(least_silence_us, 3 * quiet_us);
  }

  // How many positions before `end` may be on their way. With two passes, two spans work on a prompt at once.
  // But the rings may not reach back so far, and a failure then starts the prompt again, so that is only done
  // while little would be lost.
  uint32_t positions_in_flight(uint32_t end, Micros stream_age) const {
    const bool cheap_to_repeat = end <= 2048 && stream_age < kSecond && !large_experts;
    return cheap_to_repeat ? 2 * kPromptRowsInAPass : kPromptRowsInAPass;
  }

  bool one_busy_copy;
  // Rows gain from sharing a batch.
  bool heavy;
  bool large_experts;
  // A prompt is cut into pieces of this many positions; it divides kPrefixBlock.
  uint32_t piece_rows;
  // No healthy decoding step takes this long. Every last-resort timeout is a multiple of it.
  Micros patience_us;
  // A healthy runner says nothing while it computes a layer, and a large batch reads all of its experts.
  Micros least_silence_us;
  // A primary that has work shows its standbys this often that it is alive.
  Micros quiet_us;
};

}  // namespace moehub
