#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "base/clock.h"

namespace moehub {

// Evens out the gaps between one reader's tokens. It lets them go a little slower than they come until three
// or four are in reserve, and spends the reserve when a step or an fsync is late. No token waits longer than
// `longest_hold`, and the first few do not wait at all.
class Pacer {
 public:
  explicit Pacer(Micros longest_hold) : longest_hold_(longest_hold) {}

  void on_arrival(Micros now) {
    if (arrived_ > 0) {
      Micros gap = now - arrivals_[(arrived_ - 1) % kMostHeld];
      // One long stall says nothing about the pace.
      if (arrived_ > kUnheld) gap = std::min(gap, 4 * usual_gap_ + kMillisecond);
      usual_gap_ += (gap - usual_gap_) / std::min<Micros>(arrived_, kSmoothing);
    }
    arrivals_[arrived_++ % kMostHeld] = now;
  }

  // Lets go what is due, and returns how many of the latest arrivals are still held.
  uint32_t release(Micros now) {
    for (; released_ < arrived_ && due_at() <= now; ++released_) released_at_ = now;
    return arrived_ - released_;
  }

  // When the oldest token held is due. Needs one.
  Micros due_at() const {
    const uint32_t held = arrived_ - released_;
    if (released_ < kUnheld || held >= kMostHeld) return 0;
    const Micros paced = released_at_ + usual_gap_ * kPercentOfUsualGap[held] / 100;
    return std::min(paced, arrivals_[released_ % kMostHeld] + longest_hold_);
  }

 private:
  static constexpr uint32_t kUnheld = 3;
  static constexpr uint32_t kMostHeld = 8;
  static constexpr Micros kSmoothing = 32;
  // By the number of tokens held.
  static constexpr std::array<Micros, kMostHeld> kPercentOfUsualGap{0, 118, 114, 108, 100, 90, 75, 50};

  Micros longest_hold_;
  std::array<Micros, kMostHeld> arrivals_{};
  uint32_t arrived_ = 0;
  uint32_t released_ = 0;
  Micros released_at_ = 0;
  Micros usual_gap_ = 0;
};

}  // namespace moehub
