#include "unit/streams/group_fixture.h"

namespace moehub {
namespace {

class ReadErrors : public GroupFixture {
 protected:
  ReadErrors() {
    create(a_);
    drive(a_, kMaxTokens);
    wait();
  }

  static void begin_at(SimMember& member) {
    member.disk.unreadable = true;
    member.store().scan_for_damage();
  }

  void expect_the_stream() {
    wait(5 * kSecond);
    for (const auto& member : members_) {
      EXPECT_TRUE(member->replica().health().current);
      ASSERT_EQ(open(*member), std::nullopt);
      EXPECT_EQ(saved(*member), kMaxTokens);
    }
  }
};

TEST_F(ReadErrors, ThatPassLoseNothingHoweverTheyAreSpread) {
  std::mt19937 random(1);
  for (int round = 0; round < 40; ++round) {
    SCOPED_TRACE(round);
    for (const auto& member : members_) {
      begin_at(*member);
      if (random() % 3 == 0) restart(*member);
      if (random() % 2 == 0) wait(static_cast<Micros>(random() % 3500) * kMillisecond);
    }
    wait(10 * kSecond);
    for (const auto& member : members_) member->disk.unreadable = false;
    ASSERT_NO_FATAL_FAILURE(expect_the_stream());
  }
}

TEST_F(ReadErrors, ThatLastAtOneMemberAreRepairedEvenAfterAllHaveRestarted) {
  a_.disk.unreadable = true;
  for (const auto& member : members_) restart(*member);
  expect_the_stream();
  EXPECT_EQ(a_.restarts, 1);
}

TEST_F(ReadErrors, ThatLastAtAMajorityWaitForAnOperator) {
  begin_at(a_);
  begin_at(b_);
  wait(30 * kSecond);
  for (SimMember* member : {&a_, &b_}) {
    EXPECT_EQ(member->restarts, 0);
    EXPECT_TRUE((*member)->declare_lost(member->node));
  }
  expect_the_stream();
}

}  // namespace
}  // namespace moehub
