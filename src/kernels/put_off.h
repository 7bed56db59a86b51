#pragma once

// A crowded host, for tests and benchmarks.

#include <pthread.h>

#include <atomic>
#include <chrono>
#include <cmath>
#include <csignal>
#include <latch>
#include <random>
#include <thread>
#include <vector>

#include "kernels/thread_pool.h"

namespace moehub {

// While the result lives, the caller and each of the pool's helpers are stopped wherever they happen to be,
// for `stop` at a time and for `share` of all time.
inline std::jthread put_off_at_random(ThreadPool& pool, double share, std::chrono::microseconds stop,
                                      uint32_t seed = 1) {
  static std::atomic<std::chrono::microseconds> stop_for;
  stop_for = stop;
  std::vector<pthread_t> threads(pool.threads());
  std::latch all_known(threads.size());
  pool.run(threads.size(), [&](size_t index) {
    threads[index] = pthread_self();
    all_known.arrive_and_wait();
  });
  std::signal(SIGUSR1, [](int) {
    const int earlier_error = errno;
    std::this_thread::sleep_for(stop_for.load());
    errno = earlier_error;
  });
  return std::jthread([=](const std::stop_token& token) {
    std::mt19937 random(seed);
    std::exponential_distribution pause_us(share * threads.size() / stop.count());
    for (auto next = std::chrono::steady_clock::now(); !token.stop_requested();) {
      std::this_thread::sleep_until(next += std::chrono::microseconds(std::lround(pause_us(random))));
      pthread_kill(threads[random() % threads.size()], SIGUSR1);
    }
  });
}

}  // namespace moehub
