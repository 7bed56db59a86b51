#pragma once

#include <chrono>
#include <thread>

#include "base/clock.h"

namespace moehub {

// Never jumps, yet counts from the Unix epoch, so that results from several machines line up.
inline Micros run_time() {
  static const SystemClock clock;
  static const Micros epoch_offset = clock.wall() - clock.now();
  return clock.now() + epoch_offset;
}

inline void sleep_for(Micros duration) { std::this_thread::sleep_for(std::chrono::microseconds(duration)); }
inline Micros from_seconds(double seconds) { return static_cast<Micros>(seconds * kSecond); }
inline double to_seconds(Micros duration) { return static_cast<double>(duration) / kSecond; }

}  // namespace moehub
