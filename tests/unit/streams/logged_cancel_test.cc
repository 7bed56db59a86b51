#include <gtest/gtest-spi.h>

#include "unit/streams/group_fixture.h"
#include "unit/streams/restore_log.h"
#include "unit/streams/restored_disk.h"

namespace moehub {
namespace {

// A stream that was cancelled some tokens after a backup, of which only a log line is left.
class LoggedCancelTest : public GroupFixture {
 protected:
  static constexpr uint32_t kInBackup = 8;
  static constexpr uint32_t kCancelledAt = 30;

  LoggedCancelTest() {
    create(a_);
    drive(a_, kInBackup);
    wait();
    backup_ = a_.disk.contents;
    logged_.cancels = {{kId, a_.replica().view(kId)->request.created_wall, kCancelledAt}};
  }

  void restore_group(std::initializer_list<SimMember*> lost) {
    for (const auto& member : members_) member->crash();
    for (SimMember* member : lost) member->disk.contents.clear();
    restore(a_, backup_, logged_);
    for (const auto& member : members_) member->start();
    wait();
  }

  void expect_cancelled_at(uint32_t length, SimMember& driver) {
    ASSERT_EQ(open(driver), std::nullopt);
    drive(driver, kMaxTokens);
    wait();
    EXPECT_EQ(ending(driver), Finish::kCancelled);
    EXPECT_EQ(saved(driver), length);
  }

  DiskContents backup_;
  Logged logged_;
};

TEST_F(LoggedCancelTest, StandsAgainstADeadlineAndASecondCancel) {
  restore_group({&a_, &b_, &c_});
  ASSERT_EQ(open(b_), std::nullopt);
  ASSERT_EQ(open(c_), std::nullopt);
  b_->end(kId, Finish::kDeadline);
  cancel(c_);
  EXPECT_TRUE(b_.replica().view(kId)->runs_unread());
  EXPECT_FALSE(b_.replica().view(kId)->ending_put_off);
  expect_cancelled_at(kCancelledAt, b_);
}

TEST_F(LoggedCancelTest, StandsAgainstAnEarlierEndingThatWasNeverChosen) {
  b_.muted = c_.muted = {{a_.node, DiskReports::kKind}};
  a_->end(kId, Finish::kCancelled);
  wait(10 * kMillisecond);
  b_.muted = c_.muted = {};
  a_.muted = {{b_.node, Ballots::kKind}, {c_.node, Ballots::kKind}};
  ASSERT_TRUE(network_.run_until([&] {
    RecordProgress stored;
    const std::string key = key_of(KeyKind::kUnfinished, kId);
    return decode_entry({key, a_.disk.contents.at(key)}, stored) && stored.value.reason == Finish::kCancelled;
  }));
  backup_ = a_.disk.contents;
  a_.muted = {};
  restore_group({&a_, &b_, &c_});
  expect_cancelled_at(kCancelledAt, b_);
}

TEST_F(LoggedCancelTest, ReachesASurvivorAsItCatchesUp) {
  b_.muted = {{c_.node, DiskReports::kKind}};
  restore_group({&a_});
  a_.crash();
  b_.muted = {};
  expect_cancelled_at(kCancelledAt, c_);
}

TEST_F(LoggedCancelTest, ReachesAMemberThatNeverStoppedBeforeItCanEndTheStream) {
  a_.muted = b_.muted = {{c_.node, RecordChanges::kKind}, {c_.node, RecordCopies::kKind}};
  for (SimMember* member : {&a_, &b_}) {
    member->crash();
    member->disk.contents.clear();
  }
  restore(a_, backup_, logged_);
  a_.start();
  b_.start();
  wait();
  ASSERT_EQ(open(c_), std::nullopt);
  cancel(c_);
  expect_cancelled_at(kCancelledAt, c_);
}

TEST_F(LoggedCancelTest, EndsAStreamThatHasAllItsTokensWithoutComputing) {
  drive(a_, kCancelledAt);
  restore_group({&a_, &b_});
  ASSERT_EQ(open(b_), std::nullopt);
  EXPECT_EQ(ending(b_), Finish::kCancelled);
  EXPECT_EQ(saved(b_), kCancelledAt);
}

TEST_F(LoggedCancelTest, CutsNoTokenOfAStreamThatRanOnAfterAnEarlierRestore) {
  drive(a_, kCancelledAt + 5);
  restore_group({&a_});
  expect_cancelled_at(kCancelledAt + 5, b_);
}

TEST_F(LoggedCancelTest, StandsIfTheBackupsFurtherTokensMayBeUnsaved) {
  drive(a_, kCancelledAt + 5);
  backup_ = a_.disk.contents;
  restore_group({&a_, &b_, &c_});
  expect_cancelled_at(kCancelledAt + 5, b_);
}

TEST_F(LoggedCancelTest, IsVoidIfTheStreamHadRunOnBeforeTheBackup) {
  drive(a_, kCancelledAt + kRunAhead + 1);
  backup_ = a_.disk.contents;
  restore_group({&a_, &b_, &c_});
  ASSERT_EQ(open(b_), std::nullopt);
  drive(b_, kMaxTokens);
  EXPECT_EQ(ending(b_), Finish::kLength);
}

TEST_F(LoggedCancelTest, IsVoidIfMoreTokensAreLoggedAsSaved) {
  logged_.lengths = {{kId, logged_.cancels[0].created_wall, kCancelledAt + 1}};
  restore_group({&a_, &b_, &c_});
  ASSERT_EQ(open(b_), std::nullopt);
  drive(b_, kMaxTokens);
  EXPECT_EQ(ending(b_), Finish::kLength);
}

TEST_F(LoggedCancelTest, StandsAgainstItsOwnLengthAndThatOfAnotherStreamOfTheKey) {
  const Micros created = logged_.cancels[0].created_wall;
  logged_.lengths = {{kId, created, kCancelledAt}, {kId, created - 1, kMaxTokens}};
  restore_group({&a_, &b_, &c_});
  expect_cancelled_at(kCancelledAt, b_);
}

TEST_F(LoggedCancelTest, CutsNoTokenOfAStreamThatRanOnBrieflyAfterTheOnlyBackup) {
  const std::vector<LoggedCancel> old_lines = std::exchange(logged_.cancels, {});
  const CapturedLog log;
  restore_group({&a_, &b_, &c_});
  ASSERT_EQ(open(b_), std::nullopt);
  drive(b_, kCancelledAt + 1);
  ASSERT_EQ(saved(b_), kCancelledAt + 1);

  logged_ = log.read();
  logged_.cancels = old_lines;
  restore_group({&a_, &b_, &c_});
  ASSERT_EQ(open(b_), std::nullopt);
  drive(b_, kMaxTokens);
  EXPECT_EQ(ending(b_), Finish::kLength);
}

// Expected to fail: the backup and the lines are the same as if the stream had never run on.
TEST_F(LoggedCancelTest, ShouldCutNoTokenEvenIfTheLogsHaveLostTheirEnds) {
  const Logged old_lines = std::exchange(logged_, {});
  restore_group({&a_, &b_, &c_});
  ASSERT_EQ(open(b_), std::nullopt);
  drive(b_, kCancelledAt + 1);
  ASSERT_EQ(saved(b_), kCancelledAt + 1);

  logged_ = old_lines;
  restore_group({&a_, &b_, &c_});
  ASSERT_EQ(open(b_), std::nullopt);
  drive(b_, kMaxTokens);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(saved(b_), kCancelledAt), "saved");
}

TEST_F(LoggedCancelTest, StandsThroughASecondRestoreIfTheFirstKnewOfIt) {
  const CapturedLog log;
  restore_group({&a_, &b_, &c_});
  ASSERT_EQ(open(b_), std::nullopt);
  drive(b_, kCancelledAt - 5);

  logged_.lengths = log.read().lengths;
  restore_group({&a_, &b_, &c_});
  expect_cancelled_at(kCancelledAt, b_);
}

TEST_F(LoggedCancelTest, StandsIfSurvivorsChoseItAfterTheFirstRestore) {
  logged_ = {};
  const CapturedLog log;
  restore_group({&a_});
  ASSERT_EQ(open(a_), std::nullopt);
  drive(a_, kCancelledAt);
  wait();
  a_.crash();
  ASSERT_EQ(open(b_), std::nullopt);
  cancel(b_);

  logged_ = log.read();
  restore_group({&a_, &b_, &c_});
  expect_cancelled_at(kCancelledAt, b_);
}

// Expected to fail: such tokens look like those of a stream that ran on, which may have been delivered.
TEST_F(LoggedCancelTest, LeavesOutTokensThatOnlyASurvivorEverHad) {
  ASSERT_EQ(open(c_), std::nullopt);
  drive(c_, kCancelledAt);
  network_.isolate(c_.node);
  drive(c_, kCancelledAt + 2);
  network_.heal();
  restore_group({&a_, &b_});
  EXPECT_NONFATAL_FAILURE(expect_cancelled_at(kCancelledAt, b_), "saved(driver)");
}

}  // namespace
}  // namespace moehub
