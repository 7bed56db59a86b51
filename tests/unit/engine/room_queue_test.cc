#include "engine/cache/room_queue.h"

#include <gtest/gtest.h>

namespace moehub {
namespace {

class RoomQueueTest : public testing::Test {
 protected:
  static constexpr Micros kPatience = 200 * kMillisecond;
  static constexpr Micros kNow = 6 * kPatience;
  static constexpr StreamId kFirst{1, 1};
  static constexpr RoomQueue::Place kSecondPlace{20, {2, 2}};

  RoomQueueTest() {
    for (const Micros now : {Micros{0}, kNow}) queue_.note_question({10, kFirst}, 1000, true, now);
  }

  RoomQueue queue_;
};

TEST_F(RoomQueueTest, KeepsRoomOnlyForAStreamThatStillAsks) {
  EXPECT_EQ(queue_.kept_from(kSecondPlace, kNow), 1000);
  EXPECT_EQ(queue_.kept_from({10, kFirst}, kNow), 0);
  EXPECT_EQ(queue_.kept_from(kSecondPlace, kNow + 11 * kPatience), 0);
}

TEST_F(RoomQueueTest, ANewDriverEndsTheOldOnesPlace) {
  queue_.note_question({30, kFirst}, 1000, true, kNow);
  EXPECT_EQ(queue_.kept_from(kSecondPlace, kNow), 0);
}

TEST_F(RoomQueueTest, AnOldDriverCannotGiveUpANewOnesPlace) {
  queue_.leave({5, kFirst});
  EXPECT_EQ(queue_.kept_from(kSecondPlace, kNow), 1000);
  queue_.leave({10, kFirst});
  EXPECT_EQ(queue_.kept_from(kSecondPlace, kNow), 0);
}

}  // namespace
}  // namespace moehub
