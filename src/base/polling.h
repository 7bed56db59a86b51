#pragma once

#include "base/clock.h"

namespace moehub {

// Tells a thread that waits for work whether to look again at once or to sleep. Waking takes tens of
// microseconds, so it polls for a while after its last work, but only on a core that nobody else wants.
// For one thread.
class Polling {
 public:
  explicit Polling(Micros patience_us = 2 * kMillisecond) : patience_us_(patience_us) {}

  void note_work(Micros now);
  // False if the thread should sleep. It may give the core to another thread first, so `now` is then stale.
  bool goes_on(Micros now);

 private:
  Micros patience_us_;
  Micros worked_at_ = 0;
  Micros offer_at_ = 0;
  Micros crowded_until_ = 0;
  Micros crowded_for_ = 0;
};

}  // namespace moehub
