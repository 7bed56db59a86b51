#include "base/clock.h"

#include <sys/timerfd.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>

#include "base/check.h"

namespace moehub {

// The kernel cancels this timer, which is never due, whenever the clock is set.
uint64_t SystemClock::times_set() const {
  static const int timer = [] {
    const int made = timerfd_create(CLOCK_REALTIME, TFD_NONBLOCK | TFD_CLOEXEC);
    const itimerspec never{};
    MOEHUB_CHECK(timerfd_settime(made, TFD_TIMER_ABSTIME | TFD_TIMER_CANCEL_ON_SET, &never, nullptr) == 0);
    return made;
  }();
  static std::atomic<uint64_t> count;
  if (uint64_t ticks = 0; ::read(timer, &ticks, sizeof ticks) < 0 && errno == ECANCELED) ++count;
  return count;
}

}  // namespace moehub
