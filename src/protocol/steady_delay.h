#pragma once

#include <algorithm>
#include <array>
#include <cstddef>

#include "base/probation.h"

namespace moehub {

// Links of one site differ by less.
constexpr Micros kLeastFeltDelay = 2 * kMillisecond;

// A delay is worth a node's help if, on every one of a step's exchanges, it would add a fifth to the step at
// most. So a site that is overloaded, and whose steps grow long, begins to use the next.
constexpr Micros unfelt_delay(Micros step_us, Micros exchanges) { return step_us / 5 / exchanges; }

// Whether `delay` is so far beyond `reference` that work should avoid it. It takes more to begin than to go
// on, so a delay near the limit does not flap.
constexpr bool is_far_slower(Micros delay, Micros reference, bool was_so = false, Micros unfelt_us = 0) {
  const Micros allowance = reference + std::max(unfelt_us, kLeastFeltDelay);
  return delay - reference > (was_so ? allowance / 2 : allowance);
}

// A link's round trip. It moves only when all the latest samples lie on one side of it, so noise, a lost
// packet or a short freeze leaves it where it is.
class SteadyDelay {
 public:
  static constexpr size_t kSamples = 8;

  void add(Micros sample, Micros now) {
    samples_[count_++ % kSamples] = sample;
    if (!is_known()) return;
    sorted_ = samples_;
    std::ranges::sort(sorted_);
    const Micros value = std::clamp(value_, sorted_.front(), sorted_.back());
    if (is_far_slower(value_, value)) {
      if (!probation_.is_over(now)) return;
      probation_.note_return(now);
    } else if (count_ > kSamples && is_far_slower(value, value_)) {
      probation_.begin(kTerms, now);
    }
    value_ = value;
  }

  bool is_known() const { return count_ >= kSamples; }
  // 0 until it is known.
  Micros value() const { return value_; }
  Micros latest() const { return samples_[(count_ + kSamples - 1) % kSamples]; }
  Micros least() const { return sorted_.front(); }
  Micros second_longest() const { return sorted_[kSamples - 2]; }
  // More samples like the latest would move it enough to matter.
  bool may_move(Micros now) const {
    return !is_known() || is_far_slower(latest(), value_, true) ||
           (is_far_slower(value_, latest(), true) && probation_.is_over(now));
  }

 private:
  // A narrow link is quick whenever it has no work. So after each relapse it is believed later.
  static constexpr Probation::Terms kTerms{.relapse = 2 * kSecond, .first = kSecond, .longest = 16 * kSecond};

  std::array<Micros, kSamples> samples_{};
  std::array<Micros, kSamples> sorted_{};
  size_t count_ = 0;
  Micros value_ = 0;
  Probation probation_;
};

}  // namespace moehub
