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
    lose_every_disk();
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

TEST_F(UsageOfAnEmptiedGroup, AnExpiredStreamCounts) {
  wait(kLongAfter);
  EXPECT_EQ(restore_and_read(), counts_of(1, 10));
}

TEST_F(UsageOfAnEmptiedGroup, AnErasedStreamCounts) {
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

TEST_F(UsageOfAnEmptiedGroup, AShorterRetryThatEndedDoesNotHideAnExpiredStreamsTokens) {
  wait(kDeadline + kRetention / 2);
  begin(a_, 5, kId, /*keyed=*/true);
  cancel(a_);
  wait(kRetention / 2);
  EXPECT_EQ(restore_and_read(), counts_of(1, 10));
}

TEST_F(UsageOfAnEmptiedGroup, SlowClocksAtItsFirstStartLoseNoTokens) {
  for (const auto& member : members_) member->crash();
  for (const auto& member : members_) network_.set_wall_skew(member->node, -3600 * kSecond);
  for (const auto& member : members_) wipe(*member);
  wait(6 * kSecond);
  for (const auto& member : members_) member->crash();
  for (const auto& member : members_) network_.set_wall_skew(member->node, 0);
  for (const auto& member : members_) member->start();
  wait(kLongAfter);
  EXPECT_EQ(restore_and_read(), counts_of(1, 10));
}

class UsageAfterARestoreAndACrash : public Usages, public testing::WithParamInterface<int> {};

// The restored member becomes current at each part of its period of expiry.
TEST_P(UsageAfterARestoreAndACrash, TheBackupsShorterCopyLowersNothing) {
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

class Courses : public Usages {
 protected:
  struct Course {
    DiskContents backup;
    uint64_t delivered = 0;
  };

  void bring_back(const Course& course) {
    const Micros wall = a_->wall();
    for (const auto& member : members_) member->crash();
    restore(c_, course.backup, {}, wall);
    for (const auto& member : members_) member->start();
    wait(2 * kSecond);
  }
};

TEST_F(Courses, ACancelInOneCutsNothingFromAnotherOfTheSameEra) {
  begin(a_, 10);
  wait();
  const Course first{c_.disk.contents};
  const auto go_on_from_the_first = [&] {
    lose_every_disk();
    wait();
    bring_back(first);
    ASSERT_EQ(open(a_), std::nullopt);
    a_->claim(kId);
  };
  go_on_from_the_first();
  drive(a_, 20);
  const Course longer{c_.disk.contents};
  go_on_from_the_first();
  cancel(a_);
  ASSERT_EQ(read(b_), counts_of(1, 10));
  wait(kLongAfter);
  bring_back(longer);
  EXPECT_EQ(read(b_), counts_of(1, 20));
}

TEST_F(Courses, AnEndingSinceTheRestoreCutsTokensThatWereNeverSaved) {
  begin(a_, 10);
  wait();
  const Course first{c_.disk.contents};
  lose_every_disk();
  wait();
  bring_back(first);
  for (SimMember* member : {&a_, &b_}) ASSERT_EQ(open(*member), std::nullopt);
  a_->claim(kId);
  drive(a_, 20);
  cut_off(a_);
  drive(a_, 80);
  a_.crash();
  cancel(b_);
  ASSERT_EQ(saved(b_), 20);
  erase(b_);
  for (const auto& member : members_) member->muted.clear();
  a_.start();
  for (const Micros later : {2 * kSecond, 2 * kLongAfter}) {
    wait(later);
    EXPECT_EQ(read(a_), counts_of(1, 20));
  }
}

// Expected to fail: the backup looks the same if its tokens were delivered.
TEST_F(Courses, NorShouldOneThatABackupAloneHadCount) {
  begin(c_, 10);
  ASSERT_EQ(open(b_), std::nullopt);
  cut_off(c_);
  drive(c_, 70);
  const Course ahead{c_.disk.contents};
  cancel(b_);
  for (const auto& member : members_) member->muted.clear();
  wait(kLongAfter / 4);
  bring_back(ahead);
  const UsageCounts counts = read(b_);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(counts[kCompletionTokens], 10), "70");
}

// A keyed stream takes several courses, each from a backup or from nothing, and each ends with a backup and
// the loss of every disk. Then all the backups are restored, in any order and at any time.
class AnyCourses : public Courses, public testing::WithParamInterface<uint32_t> {
 protected:
  uint32_t below(uint32_t count) { return random_() % count; }

  void take_a_course() {
    if (courses_.empty() || below(3) == 0) {
      begin(a_, 1, kId, /*keyed=*/true);
      ++beginnings_;
    } else {
      bring_back(courses_[below(2) * below(courses_.size())]);
      if (open(a_) != std::nullopt) return;
      a_->claim(kId);
    }
    if (ending(a_) == Finish::kNone) drive(a_, saved(a_) + below(30));
    if (!courses_.empty() && below(2) == 0) cancel(a_);
    const uint64_t delivered = saved(a_);
    if (below(courses_.empty() ? 6 : 2) == 0) erase(a_);
    a_->close(kId);
    wait();
    if (below(6) == 0) wait(below(kLongAfter));
    // This member has the tokens, but may not know that they are saved.
    courses_.push_back({c_.disk.contents, delivered});
  }

  std::mt19937 random_{GetParam()};
  std::vector<Course> courses_;
  uint64_t beginnings_ = 0;
};

TEST_P(AnyCourses, CostAtLeastTheLongestAndNeverFall) {
  for (int course = 0; course < 3; ++course) {
    if (course > 0) lose_every_disk();
    wait();
    take_a_course();
  }
  uint64_t longest = 0;
  if (below(2) == 0) lose_every_disk();
  wait();
  UsageCounts shown = read(b_);
  std::ranges::shuffle(courses_, random_);
  for (const Course& course : courses_) {
    if (below(2) == 0) wait(below(kLongAfter));
    bring_back(course);
    longest = std::max({longest, course.delivered, shown[kRequests] == 1 ? shown[kCompletionTokens] : 0});
    const UsageCounts before = std::exchange(shown, read(*members_[below(3)]));
    EXPECT_THAT(shown, testing::Pointwise(testing::Ge(), before));
    EXPECT_GE(shown[kCompletionTokens], longest);
  }
  longest = std::ranges::max(courses_, {}, &Course::delivered).delivered;
  wait(2 * kLongAfter);
  EXPECT_EQ(read(c_), shown);
  EXPECT_LE(shown[kRequests], beginnings_);
  EXPECT_LE(shown[kCompletionTokens], shown[kRequests] * longest);
}

INSTANTIATE_TEST_SUITE_P(Seeds, AnyCourses, testing::Range(1U, 61U));

}  // namespace
}  // namespace moehub
