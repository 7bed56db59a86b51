#include "base/polling.h"

#include <gtest/gtest.h>

#include <thread>

#include "base/parallel.h"

namespace moehub {
namespace {

TEST(PollingTest, BeginsWithWorkAndEndsWithPatience) {
  Polling polling(kMillisecond);
  const Micros now = SystemClock().now();
  EXPECT_FALSE(polling.goes_on(now));
  polling.note_work(now);
  EXPECT_TRUE(polling.goes_on(now + kMillisecond / 2));
  EXPECT_FALSE(polling.goes_on(SystemClock().now() + 2 * kMillisecond));
}

TEST(PollingTest, StopsOnACoreThatAnotherThreadWants) {
  constexpr Micros kPatience = 20 * kSecond;
  std::thread([] {
    ASSERT_TRUE(run_on_cores(std::array{process_cores().front()}));
    const std::jthread rival([](const std::stop_token& stop) {
      while (!stop.stop_requested()) {
      }
    });
    const SystemClock clock;
    const Micros began = clock.now();
    Polling polling(kPatience);
    for (polling.note_work(began); polling.goes_on(clock.now());) {
    }
    EXPECT_LT(clock.now(), began + kPatience);
  }).join();
}

}  // namespace
}  // namespace moehub
