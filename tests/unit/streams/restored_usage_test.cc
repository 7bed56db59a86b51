// What a backup's unfinished streams cost when they have gone by the time of the restore.

#include <gtest/gtest-spi.h>

#include "unit/streams/restored_disk.h"
#include "unit/streams/usage_fixture.h"

namespace moehub {
namespace {

// The backup has ten tokens of a keyed stream, and the group has come back with empty disks.
class UsageOfAnEmptiedGroup : public Usages {
 protected:
  UsageOfAnEmptiedGroup() {
    begin(a_, 10, kId, /*keyed=*/true);
    wait();
    backup_ = a_.disk.contents;
    for (const auto& member : members_) member->crash();
    for (const auto& member : members_) wipe(*member);
    wait();
  }

  UsageCounts restore_and_read(const Logged& logged = {}) {
    const Micros wall = a_->wall();
    for (const auto& member : members_) member->crash();
    restore(a_, backup_, logged, wall);
    for (const auto& member : members_) member->start();
    wait(3 * kSecond);
    return read(b_);
  }

  DiskContents backup_;
};

TEST_F(UsageOfAnEmptiedGroup, RestartedPeersDoNotSayThatTheyHeldNothingOfAnExpiredStream) {
  wait(kLongAfter);
  EXPECT_EQ(restore_and_read(), counts_of(1, 10));
}

TEST_F(UsageOfAnEmptiedGroup, NorOfAnErasedOne) {
  EXPECT_EQ(restore_and_read({.erasures = {{kId, 0, a_->wall() + kLongAfter}}}), counts_of(1, 10));
}

TEST_F(UsageOfAnEmptiedGroup, AStreamCountsThoughItsKeyWasUsedAgainAfterItExpired) {
  wait(kLongAfter);
  begin(a_, 5, kId, /*keyed=*/true);
  wait();
  EXPECT_EQ(restore_and_read(), counts_of(2, 15));
}

TEST_F(UsageOfAnEmptiedGroup, AStreamCountsThoughItsKeyWasUsedAgainAfterItWasErased) {
  const Erasure logged{.id = kId, .lapses_wall = a_->wall() + kLongAfter, .made_wall = a_->wall()};
  wait(kLongAfter);
  begin(a_, 5, kId, /*keyed=*/true);
  wait();
  EXPECT_EQ(restore_and_read({.erasures = {logged}}), counts_of(2, 15));
}

// A known issue: the two count as one stream, whose length is that of its ending.
TEST_F(UsageOfAnEmptiedGroup, AShorterRetryThatEndedShouldNotHideAnExpiredStreamsTokens) {
  wait(kDeadline + kRetention / 2);
  begin(a_, 5, kId, /*keyed=*/true);
  cancel(a_);
  wait(kRetention / 2);
  const uint64_t tokens = restore_and_read()[kCompletionTokens];
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(tokens, 10), "5 vs 10");
}

// A known issue: the recovery is dated before the backup's streams.
TEST_F(UsageOfAnEmptiedGroup, SlowClocksAtItsFirstStartShouldLoseNoTokens) {
  for (const auto& member : members_) member->crash();
  for (const auto& member : members_) network_.set_wall_skew(member->node, -3600 * kSecond);
  for (const auto& member : members_) wipe(*member);
  wait(6 * kSecond);
  for (const auto& member : members_) member->crash();
  for (const auto& member : members_) network_.set_wall_skew(member->node, 0);
  for (const auto& member : members_) member->start();
  wait(kLongAfter);
  const uint64_t tokens = restore_and_read()[kCompletionTokens];
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(tokens, 10), "0 vs 10");
}

class UsageAfterARestoreAndACrash : public Usages, public testing::WithParamInterface<int> {};

// The restored member becomes current at each part of its period of expiry.
TEST_P(UsageAfterARestoreAndACrash, TheBackupsLengthIsNotNoted) {
  begin(a_, 10);
  ASSERT_EQ(open(c_), std::nullopt);
  wait();
  const DiskContents backup = a_.disk.contents;
  b_.crash();
  drive(a_, 50);
  for (SimMember* member : {&a_, &c_}) member->crash();
  a_.disk.contents.clear();
  wait(kLongAfter);
  restore(a_, backup);
  for (SimMember* member : {&a_, &c_}) member->start();
  wait(5 * kSecond + GetParam() * kMillisecond);
  b_.start();
  ASSERT_TRUE(network_.run_until([&] { return a_->health().current; }));
  wait(20 * kMillisecond);
  restart(a_);
  wait(3 * kSecond);
  EXPECT_EQ(read(c_), counts_of(1, 50));
}

INSTANTIATE_TEST_SUITE_P(Milliseconds, UsageAfterARestoreAndACrash, testing::Range(0, 250, 50));

}  // namespace
}  // namespace moehub
