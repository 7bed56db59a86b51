#pragma once

// Hidden states and cache rows can be turned back into users' text, so a worker leaves none lying about. It
// overwrites whatever it frees, and every so often it frees the buffers that it keeps for reuse.

#include <functional>

#include "base/clock.h"

namespace moehub {

constexpr Micros kWipePeriod = 10 * kSecond;

// For the rest of the process's life.
void begin_wiping();
bool is_wiping();

// Empties the calling thread's ThreadScratch, and overwrites the stack that its earlier calls have used.
void wipe_thread();
void at_thread_wipe(std::function<void()> empty);

// For a thread_local buffer that is not in use when its thread calls wipe_thread().
template <typename T>
struct ThreadScratch : T {
  ThreadScratch() {
    at_thread_wipe([this] { static_cast<T&>(*this) = T(); });
  }
};

}  // namespace moehub
