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

TEST(JobOrder, OnlyAJobThatWouldGoEarlierInterruptsARunningOne) {
  JobQueue queue;
  EndlessJob shared_expert;
  EndlessJob experts;
  EndlessJob more_experts;
  EndlessJob attention;
  EndlessJob head;
  shared_expert.ranking = {1};
  attention.goes_first = head.goes_first = true;
  queue.add(shared_expert);
  ASSERT_EQ(queue.take(), &shared_expert);
  queue.add(experts);
  queue.add(more_experts);
  ASSERT_EQ(queue.take_interrupting(shared_expert), &experts);
  EXPECT_EQ(queue.take_interrupting(experts), nullptr);
  queue.add(attention);
  queue.add(head);
  ASSERT_EQ(queue.take_interrupting(experts), &attention);
  EXPECT_EQ(queue.take_interrupting(attention), nullptr);
  queue.give_back(attention, 1000, true);
  queue.give_back(experts, 1000, true);
  EXPECT_FALSE(queue.can_take());
  queue.give_back(shared_expert, 1000, true);
  EXPECT_EQ(queue.take(), &head);
}

TEST(JobOrder, ALowerRankPassesAJobBetweenItsSlicesButNotForEver) {
  JobQueue queue;
  EndlessJob long_piece;
  EndlessJob short_piece;
  long_piece.is_urgent = short_piece.is_urgent = false;
  long_piece.ranking = {9};
  queue.add(long_piece);
  ASSERT_EQ(queue.take(), &long_piece);
  queue.add(short_piece);
  queue.give_back(long_piece, 1000, false);
  for (int passed = 0; passed < Ranking::kMostTimesPassed; ++passed) {
    ASSERT_EQ(queue.take(), &short_piece);
    queue.give_back(short_piece, 1000, true);
    queue.add(short_piece);
  }
  EXPECT_EQ(queue.take(), &long_piece);
}

}  // namespace
}  // namespace moehub
