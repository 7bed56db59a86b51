#pragma once

#include <mutex>
#include <utility>

namespace moehub {

// Any thread of a pool may lead a large batch, whose scratch is tens of megabytes, and fresh memory can take
// milliseconds for each. So while this lives, the thread's `own` is one that all leaders use in turn.
template <typename Scratch>
class TeamScratch {
 public:
  TeamScratch(Scratch& own, bool is_wanted) : own_(own), turn_(common().mutex, std::defer_lock) {
    if (is_wanted && turn_.try_lock()) std::swap(own_, common().scratch);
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

  Scratch& own_;
  std::unique_lock<std::mutex> turn_;
};

}  // namespace moehub
