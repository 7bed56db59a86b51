#pragma once

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <climits>
#include <cstdint>

#include "base/clock.h"

namespace moehub {

// A count that threads poll or sleep on. Unlike std::atomic's wait, sleeping has a limit and does not yield
// first, which on a busy core would cost a whole turn.
class Bell {
 public:
  uint32_t rings() const { return rings_; }
  bool has_sleepers() const { return sleepers_ > 0; }
  // No system call unless a thread is asleep.
  void ring(int most_woken = INT_MAX) {
    ++rings_;
    if (sleepers_ > 0) syscall(SYS_futex, &rings_, FUTEX_WAKE_PRIVATE, most_woken);
  }
  // Returns at once unless rings() is still `heard`, and may return early.
  void sleep(uint32_t heard, Micros limit = kNever) {
    const timespec time{limit / kSecond, limit % kSecond * 1000};
    ++sleepers_;
    syscall(SYS_futex, &rings_, FUTEX_WAIT_PRIVATE, heard, limit == kNever ? nullptr : &time);
    --sleepers_;
  }

 private:
  std::atomic<uint32_t> rings_ = 0;
  std::atomic<uint32_t> sleepers_ = 0;
};

}  // namespace moehub
