#pragma once

#include <mutex>
#include <utility>

#include "base/wiping.h"

namespace moehub {

// Any thread of a pool may lead a large batch, whose scratch is tens of megabytes, and fresh memory can take
// milliseconds for each. So while this lives, the thread's `own` is one that all leaders use in turn.
template <typename Scratch>
class TeamScratch {
 public:
  TeamScratch(Scratch& own, bool is_wanted) : own_(own), turn_(common().mutex, std::defer_lock) {
    if (!is_wanted || !turn_.try_lock()) return;
    std::swap(own_, common().scratch);
    thread_local bool has_led = false;
    if (!std::exchange(has_led, true)) at_thread_wipe(empty_unless_taken);
  }
  TeamScratch(const TeamScratch&) = delete;
  TeamScratch& operator=(const TeamScratch&) = delete;
  ~TeamScratch() {
    if (turn_) std::swap(own_, common().scratch);
  }

 private:
  struct Common {
    std::mutex mutex;
    Scratch scratch;
  };

  static Common& common() {
    static Common common;
    return common;
  }

  // Whoever has it now will try at its own next wipe.
  static void empty_unless_taken() {
    const std::unique_lock turn(common().mutex, std::try_to_lock);
    if (turn) common().scratch = Scratch();
  }

  Scratch& own_;
  std::unique_lock<std::mutex> turn_;
};

}  // namespace moehub
