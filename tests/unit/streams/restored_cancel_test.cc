#include <gtest/gtest-spi.h>

#include "streams/ledger/ledger_exchange.h"
#include "unit/streams/group_fixture.h"
#include "unit/streams/restore_log.h"
#include "unit/streams/restored_disk.h"

namespace moehub {
namespace {

// A record can name the length at which it was cancelled and lack the tokens up to there. A restore leaves it
// so, from a log line.
class RestoredCancel : public GroupFixture {
 protected:
  static constexpr uint32_t kInBackup = 8;
  static constexpr uint32_t kCancelledAt = 30;

  RestoredCancel() {
    create(a_);
    drive(a_, kInBackup);
    wait();
    backup_ = a_.disk.contents;
  }

  void restore_first() {
    const std::string key = key_of(KeyKind::kOrigin, kId);
    RecordOrigin origin;
    ASSERT_TRUE(decode_entry({key, backup_.at(key)}, origin));
    origin.cancelled_at = stored_cancel_;
    backup_[key] = tagged::encode(origin);
    restore(a_, backup_, logged_);
  }

  void restore_group(std::initializer_list<SimMember*> lost) {
    for (const auto& member : members_) member->crash();
    for (SimMember* member : lost) member->disk.contents.clear();
    restore_first();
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
  std::optional<uint32_t> stored_cancel_ = kCancelledAt;
  Logged logged_;
};

TEST_F(RestoredCancel, StandsAgainstADeadlineAndASecondCancel) {
  restore_group({&a_, &b_, &c_});
  ASSERT_EQ(open(b_), std::nullopt);
  ASSERT_EQ(open(c_), std::nullopt);
  b_->end(kId, Finish::kDeadline);
  cancel(c_);
  EXPECT_TRUE(b_.replica().view(kId)->runs_unread());
  EXPECT_FALSE(b_.replica().view(kId)->ending_put_off);
  expect_cancelled_at(kCancelledAt, b_);
}

TEST_F(RestoredCancel, StandsAgainstAnEarlierEndingThatWasNeverChosen) {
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

TEST_F(RestoredCancel, ReachesASurvivorAsItCatchesUp) {
  b_.muted = {{c_.node, DiskReports::kKind}};
  restore_group({&a_});
  a_.crash();
  b_.muted = {};
  expect_cancelled_at(kCancelledAt, c_);
}

TEST_F(RestoredCancel, ReachesAMemberThatNeverStoppedBeforeItCanEndTheStream) {
  a_.muted = b_.muted = {{c_.node, RecordChanges::kKind}, {c_.node, RecordCopies::kKind}};
  for (SimMember* member : {&a_, &b_}) {
    member->crash();
    member->disk.contents.clear();
  }
  restore_first();
  a_.start();
  b_.start();
  wait();
  ASSERT_EQ(open(c_), std::nullopt);
  cancel(c_);
  expect_cancelled_at(kCancelledAt, c_);
}

TEST_F(RestoredCancel, EndsAStreamThatHasAllItsTokensWithoutComputing) {
  drive(a_, kCancelledAt);
  restore_group({&a_, &b_});
  ASSERT_EQ(open(b_), std::nullopt);
  EXPECT_EQ(ending(b_), Finish::kCancelled);
  EXPECT_EQ(saved(b_), kCancelledAt);
}

TEST_F(RestoredCancel, CutsNoTokenOfAStreamThatRanOnAfterAnEarlierRestore) {
  drive(a_, kCancelledAt + 5);
  restore_group({&a_});
  expect_cancelled_at(kCancelledAt + 5, b_);
}

TEST_F(RestoredCancel, StandsIfTheBackupsFurtherTokensMayBeUnsaved) {
  drive(a_, kCancelledAt + 5);
  backup_ = a_.disk.contents;
  restore_group({&a_, &b_, &c_});
  expect_cancelled_at(kCancelledAt + 5, b_);
}

// A cancel that only a log knows of, in the words of 0.13.1.
class CancelInALog : public RestoredCancel {
 protected:
  CancelInALog() {
    stored_cancel_.reset();
    logged_ =
        read_own_logs(fmt::format("2026-01-02 03:04:05.678 c0 info: cancelled stream={} created={} length={} "
                                  "cluster=00000000 at=2 after=1\n",
                                  kId.to_string(), a_->created_wall_of(kId).value(), kCancelledAt))
            .value();
  }

  void expect_to_go_on_from(uint32_t length) {
    ASSERT_EQ(open(b_), std::nullopt);
    wait();
    EXPECT_EQ(saved(b_), length);
    drive(b_, kMaxTokens);
    EXPECT_EQ(ending(b_), Finish::kLength);
  }
};

TEST_F(CancelInALog, CutsNoTokenThatWasDeliveredAfterAnEarlierRestore) {
  for (int restores = 0; restores < 2; ++restores) {
    restore_group({&a_, &b_, &c_});
    expect_to_go_on_from(kInBackup);
  }
}

// Such tokens look the same whether or not they were delivered.
TEST_F(CancelInALog, CutsNoTokenThatOnlyASurvivorHas) {
  ASSERT_EQ(open(c_), std::nullopt);
  drive(c_, kCancelledAt);
  network_.isolate(c_.node);
  drive(c_, kCancelledAt + 2);
  network_.heal();
  restore_group({&a_, &b_});
  expect_to_go_on_from(kCancelledAt + 2);
}

// The last member is away while the others go on to a cancel, and then those two lose their disks.
class CancelThatASurvivorMissed : public RestoredCancel {
 protected:
  CancelThatASurvivorMissed() { stored_cancel_.reset(); }

  void cancel_without_the_last() {
    c_.crash();
    c_.start();
    network_.isolate(c_.node);
    drive(a_, kCancelledAt);
    cancel(a_);
    ASSERT_EQ(ending(a_), Finish::kCancelled);
    logged_ = log_.read();
  }

  void heal_and_restore(std::initializer_list<SimMember*> lost) {
    for (const auto& member : members_) member->crash();
    network_.heal();
    restore_group(lost);
  }

  CapturedLog log_;
};

TEST_F(CancelThatASurvivorMissed, StandsAtItsLength) {
  cancel_without_the_last();
  heal_and_restore({&a_, &b_});
  expect_cancelled_at(kCancelledAt, c_);
}

TEST_F(CancelThatASurvivorMissed, StandsThoughTheRestoredFolderLacksTheStream) {
  cancel_without_the_last();
  std::erase_if(backup_, [](const auto& entry) { return id_in(entry.first) == kId; });
  for (const auto& member : members_) member->crash();
  network_.heal();
  for (SimMember* member : {&a_, &b_}) member->disk.contents.clear();
  restore(a_, backup_, logged_);
  for (const auto& member : members_) member->start();
  wait();
  expect_cancelled_at(kCancelledAt, c_);
}

TEST_F(CancelThatASurvivorMissed, CutsNoTokenThatOnlyTheSurvivorHas) {
  ASSERT_EQ(open(c_), std::nullopt);
  network_.isolate(c_.node);
  drive(c_, kCancelledAt + 2);
  cancel_without_the_last();
  heal_and_restore({&a_, &b_});
  expect_cancelled_at(kCancelledAt + 2, b_);
}

TEST_F(CancelThatASurvivorMissed, CutsNoTokenThatWasDeliveredAfterARestoreWithoutIt) {
  cancel_without_the_last();
  logged_ = {};
  heal_and_restore({&a_, &b_});
  ASSERT_EQ(open(b_), std::nullopt);
  drive(b_, kCancelledAt + 20);
  ASSERT_EQ(saved(b_), kCancelledAt + 20);
  logged_ = log_.read();
  restore_group({&a_, &b_, &c_});
  ASSERT_EQ(open(b_), std::nullopt);
  drive(b_, kMaxTokens);
  EXPECT_EQ(ending(b_), Finish::kLength);
}

// Expected to fail: no disk knows of the cancel, and only a restore reads the logs.
TEST_F(CancelThatASurvivorMissed, ShouldStandWithoutARestore) {
  cancel_without_the_last();
  for (SimMember* member : {&a_, &b_}) member->crash();
  network_.heal();
  for (SimMember* member : {&a_, &b_}) wipe(*member);
  wait();
  ASSERT_EQ(open(c_), std::nullopt);
  drive(c_, kMaxTokens);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(saved(c_), kCancelledAt), "saved");
}

TEST_F(CancelThatASurvivorMissed, LeavesTheLedgerOnceItsStreamHasExpired) {
  cancel_without_the_last();
  heal_and_restore({&a_, &b_});
  const auto parts = [this] {
    return std::ranges::distance(b_->ledger().rows().rows_from({RowKind::kLoggedCancel, "", 1}));
  };
  ASSERT_EQ(parts(), 1);
  for (const auto& member : members_) member->crash();
  wait(24 * 3600 * kSecond);
  for (const auto& member : members_) member->start();
  wait(10 * kSecond);
  EXPECT_EQ(parts(), 0);
}

}  // namespace
}  // namespace moehub
