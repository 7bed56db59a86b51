#include "base/polling.h"

#include <sched.h>

#include <algorithm>

namespace moehub {
namespace {

// About what sleeping and waking cost, so polling for this long harms nobody.
constexpr Micros kOfferPeriod = 20;
// A thread that keeps an offered core for less has only answered a message or a timer.
constexpr Micros kLongTurn = 300;
constexpr Micros kLeastCrowdedTime = kMillisecond;
constexpr Micros kMostCrowdedTime = 500 * kMillisecond;

}  // namespace

void Polling::note_work(Micros now) {
  worked_at_ = now;
  offer_at_ = now + kOfferPeriod;
}

bool Polling::goes_on(Micros now) {
#ifdef __x86_64__
  // Leaves the core's units to its other hardware thread.
  __builtin_ia32_pause();
#endif
  if (now < offer_at_) return true;
  if (now < crowded_until_ || now > worked_at_ + patience_us_) return false;
  sched_yield();
  const Micros back_at = SystemClock().now();
  offer_at_ = back_at + kOfferPeriod;
  if (back_at - now < kLongTurn) return true;
  // Work would have woken a sleeper at once, but had to wait for that turn to end. So the longer a core stays
  // crowded, the more seldom it is tried.
  const bool is_still_crowded = now < crowded_until_ + 4 * crowded_for_;
  crowded_for_ = is_still_crowded ? std::min(4 * crowded_for_, kMostCrowdedTime) : kLeastCrowdedTime;
  crowded_until_ = back_at + crowded_for_;
  return true;
}

}  // namespace moehub
