#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <utility>

#include "base/clock.h"

namespace moehub {

// Evens out the gaps between one reader's tokens. It lets them go a little slower than they come until half
// of `longest_hold` and half a gap are in reserve, and spends the reserve when a step or an fsync is late. No
// token waits longer than `longest_hold`, and the first few do not wait at all. journal/even-gaps.md has the
// rules that lost.
//
// Guessed tokens come in bursts, which may end at any step. So a reserve is counted in steps that give one.
class Pacer {
 public:
  explicit Pacer(Micros longest_hold) : longest_hold_(longest_hold) {}

  void on_arrival(Micros now) {
    if (arrived_ > 0) {
      // One long stall says nothing about the pace.
      note_step(now - arrivals_[(arrived_ - 1) % kMostHeld]);
      const Micros gap = std::min(now - arrivals_[(arrived_ - 1) % kMostHeld],
                                  arrived_ > kUnheld ? 4 * usual_gap() + longest_hold_ / 8 : kSecond);
      usual_gap_ns_ += (gap * 1000 - usual_gap_ns_) / std::min(arrived_, kGapsAveraged);
    }
    arrivals_[arrived_++ % kMostHeld] = now;
  }

  // Lets go what is due, and returns how many of the latest arrivals are still held.
  uint32_t release(Micros now) {
    for (; released_ < arrived_ && due_at() <= now; ++released_) planned_at_ = plan();
    return arrived_ - released_;
  }

  // When the oldest token held is due. Needs one. On a grid, so that many readers share one wake-up.
  Micros due_at() const {
    const auto grid =
        static_cast<Micros>(std::bit_floor<uint64_t>(std::clamp<Micros>(usual_gap() / 16, 256, 1024)));
    return plan() / grid * grid;
  }

 private:
  static constexpr uint32_t kUnheld = 3;
  static constexpr uint32_t kMostHeld = 64;
  static constexpr uint32_t kGapsAveraged = 64;
  static constexpr Micros kStretchDivisor = 12;  // with no reserve, a gap is longer by one part in this many

  static constexpr uint32_t kStepsAveraged = 16;

  Micros usual_gap() const { return usual_gap_ns_ / 1000; }

  // Only the wait after a token shows that it came alone.
  void note_step(Micros wait) {
    const Micros wait_before = std::exchange(last_wait_, wait);
    if (wait == 0 || wait_before == 0) return;
    lone_steps_ = std::min(lone_steps_ + 1, kStepsAveraged);
    const Micros step =
        lone_steps_ == 1 ? std::min(wait_before, kSecond) : std::min(wait_before, 2 * lone_step_);
    lone_step_ += (step - lone_step_) / lone_steps_;
  }

  Micros plan() const {
    const uint32_t held = arrived_ - released_;
    if (held >= kMostHeld) return planned_at_;
    const Micros arrived_at = arrivals_[released_ % kMostHeld];
    if (released_ < kUnheld) return arrived_at;
    const Micros usual = std::max(usual_gap(), lone_step_);
    if ((held - 1) * usual > longest_hold_)
      return std::clamp(planned_at_ + longest_hold_ / (held - 1), arrived_at, arrived_at + longest_hold_);
    const Micros room = std::min(longest_hold_, kMostHeld * usual);
    const Micros wanted = std::max<Micros>((room + std::min(usual, room)) / 2, 1);
    // Not only in whole tokens, since a gap may be longer than the longest hold.
    const Micros reserve = std::max(planned_at_ + usual - arrived_at, (held - 1) * usual);
    const Micros gap = usual + usual * (wanted - reserve) / (wanted * kStretchDivisor);
    return std::clamp(planned_at_ + gap, arrived_at, arrived_at + longest_hold_);
  }

  Micros longest_hold_;
  uint32_t arrived_ = 0;
  uint32_t released_ = 0;
  Micros planned_at_ = 0;  // of the last release; being late for it does not put off the next
  int64_t usual_gap_ns_ = 0;
  Micros last_wait_ = 0;
  Micros lone_step_ = 0;
  uint32_t lone_steps_ = 0;
  std::array<Micros, kMostHeld> arrivals_{};
};

}  // namespace moehub
