#include "unit/streams/group_fixture.h"
#include "unit/streams/restored_disk.h"

namespace moehub {
namespace {

// A key began a stream that was left unfinished, and long after that a second, shorter one.
class TwoStreamsOfAKey : public GroupFixture {
 protected:
  static constexpr uint32_t kSecondLength = 3;

  TwoStreamsOfAKey() : GroupFixture({.retention = 100 * kSecond, .log_slots = 8}) {
    Request request = make_request(a_->wall(), kMaxTokens);
    request.deadline_wall = request.created_wall + 10 * kSecond;
    a_->create(kId, request, true);
    wait();
    for (uint32_t length = 1; length < 40; ++length) drive(a_, length);
    a_->close(kId);
    with_the_first_ = a_.disk.contents;
    wait(200 * kSecond);
    create(a_, kId, true);
    drive(a_, kSecondLength);
  }

  void expect_the_second_after_restoring(const DiskContents& backup, const DiskContents& disk,
                                         Finish finish) {
    for (const auto& member : members_) {
      member->crash();
      member->disk.contents.clear();
    }
    a_.disk.contents = disk;
    restore(a_, backup);
    for (const auto& member : members_) member->start();
    wait();
    ASSERT_EQ(open(b_), std::nullopt);
    EXPECT_EQ(saved(b_), kSecondLength);
    EXPECT_EQ(ending(b_), finish);
  }

  DiskContents with_the_first_;
};

TEST_F(TwoStreamsOfAKey, ABackupOfTheFirstLeavesTheSecondsCancel) {
  cancel(a_);
  expect_the_second_after_restoring(with_the_first_, DiskContents(a_.disk.contents), Finish::kCancelled);
}

TEST_F(TwoStreamsOfAKey, ABackupOfTheFirstAddsNothingToTheSecondWhileThatRuns) {
  expect_the_second_after_restoring(with_the_first_, DiskContents(a_.disk.contents), Finish::kNone);
}

TEST_F(TwoStreamsOfAKey, ABackupOfTheSecondReplacesTheFirst) {
  cancel(a_);
  expect_the_second_after_restoring(DiskContents(a_.disk.contents), with_the_first_, Finish::kCancelled);
}

using RestoringAfterAnOrder = GroupFixture;

TEST_F(RestoringAfterAnOrder, RefusesTheKeyOfAStreamThatWasRunningInTheBackup) {
  create(a_, kId, true);
  drive(a_, 5);
  const DiskContents backup = a_.disk.contents;
  const Erasure order = Erasure::of_owner(0, a_->wall());
  for (const auto& member : members_) {
    member->crash();
    member->disk.contents.clear();
  }
  a_.disk.contents[key_of(order)] = tagged::encode(order);
  a_.disk.contents[key_of(KeyKind::kHeader)] = backup.at(key_of(KeyKind::kHeader));
  restore(a_, backup);
  for (const auto& member : members_) member->start();
  wait();
  b_->create(kId, make_request(b_->wall(), kMaxTokens), true);
  wait();
  EXPECT_EQ(b_.failures.at(kId), OpenFailure::kNoSuchStream);
}

}  // namespace
}  // namespace moehub
