#pragma once

#include <algorithm>
#include <cstdlib>

#include "base/clock.h"

namespace moehub {

// Times how long a peer that owes us something has said nothing at all. Unlike a request's age, that does not
// grow with the peer's queue, so hedges do not feed on the load that they add.
class Silence {
 public:
  void expect(Micros now) {
    if (since_ == kNever) since_ = now;
  }

  // Returns the length of the silence that this ends.
  Micros heard(Micros now, bool still_owes) {
    const Micros length = since_ == kNever ? 0 : now - since_;
    if (length > 0) {
      // Clipped, so that a stall does not teach us to expect stalls.
      const Micros error = std::min(length, 2 * limit()) - mean_;
      mean_ += error / kSmoothing;
      deviation_ += (std::abs(error) - deviation_) / kSmoothing;
    }
    since_ = still_owes ? now : kNever;
    return length;
  }

  // A silence longer than this is unusual for this peer.
  Micros limit() const { return mean_ + 4 * deviation_ + kMarginUs; }
  // When the present silence reaches `length`.
  Micros reaches(Micros length) const { return since_ == kNever ? kNever : since_ + length; }

 private:
  static constexpr Micros kSmoothing = 16;
  static constexpr Micros kMarginUs = kMillisecond;

  Micros since_ = kNever;
  Micros mean_ = 2 * kMillisecond;
  Micros deviation_ = kMillisecond;
};

// Lets a quarter of the work be hedged at the first sign of silence. Past that a silence must last longer, so
// a cluster that is merely overloaded does not double its load.
class HedgeBudget {
 public:
  void earn() { credit_ = std::min(credit_ + 1, kMostCredit); }
  void spend() { credit_ = std::max(credit_ - kPrice, 0); }
  Micros stretch(Micros limit) const { return credit_ >= kPrice ? limit : 4 * limit; }

 private:
  static constexpr int kPrice = 4;
  static constexpr int kMostCredit = 256 * kPrice;

  int credit_ = kMostCredit;
};

}  // namespace moehub
