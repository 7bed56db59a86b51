#include <gtest/gtest.h>

#include "engine/executor.h"

namespace moehub {
namespace {

struct EndlessJob final : Job {
  EndlessJob() { takes_team = true; }
  bool run_slice() override { return false; }
};

TEST(JobOrder, AJobThatGoesFirstPassesOneThatHasBegunAndOneThatIsOwedTime) {
  JobQueue queue;
  EndlessJob pass;
  EndlessJob piece;
  EndlessJob head;
  piece.is_urgent = false;
  head.goes_first = true;
  queue.add(pass);
  queue.add(piece);
  ASSERT_EQ(queue.take(), &pass);
  queue.add(head);
  EXPECT_FALSE(queue.can_take());
  queue.give_back(pass, 1000, false);
  EXPECT_TRUE(queue.can_take());
  EXPECT_EQ(queue.take(), &head);
}

}  // namespace
}  // namespace moehub
