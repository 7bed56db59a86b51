// When a disk may be relied on: after a declaration of loss, a copy, or a change of the group's members.

#include "unit/streams/group_fixture.h"

namespace moehub {
namespace {

using testing::HasSubstr;

class Declarations : public GroupFixture {
 protected:
  void save_ten_tokens_without(SimMember& absent, SimMember& driver) {
    absent.crash();
    wait();
    create(driver);
    drive(driver, 10);
  }
};

TEST_F(Declarations, OneThatLapsedUnknownToAPeerGivesNothingUp) {
  c_.crash();
  wait();
  ASSERT_TRUE(a_->declare_lost(c_.node, true));
  wait();
  b_.crash();
  c_.start();
  wait();
  create(a_);
  drive(a_, 10);
  c_.crash();
  wipe(a_);
  b_.start();
  wait();
  EXPECT_FALSE(a_->health().current);
  EXPECT_EQ(open(a_), OpenFailure::kUnavailable);
  c_.start();
  wait();
  ASSERT_EQ(open(a_), std::nullopt);
  EXPECT_EQ(saved(a_), 10);
}

TEST_F(Declarations, NorDoesOneThatACutOffPeerKeepsInMemory) {
  c_.crash();
  wait();
  ASSERT_TRUE(b_->declare_lost(c_.node, true));
  wait();
  network_.isolate(b_.node);
  c_.start();
  wait();
  create(a_);
  drive(a_, 10);
  c_.crash();
  wipe(a_);
  network_.heal();
  wait(4 * kSecond);
  EXPECT_EQ(open(b_), OpenFailure::kUnavailable);
}

TEST_F(Declarations, GivingUpTokensTakesAWordOfItsOwn) {
  save_ten_tokens_without(a_, b_);
  c_.crash();
  wipe(b_);
  a_.start();
  wait();
  const Result<> refused = a_->declare_lost(c_.node, false);
  ASSERT_FALSE(refused);
  EXPECT_THAT(refused.error().message, HasSubstr("--accept-loss"));
  EXPECT_EQ(open(a_), OpenFailure::kUnavailable);
  ASSERT_TRUE(a_->declare_lost(c_.node, true));
  wait();
  EXPECT_TRUE(b_->health().current);
  EXPECT_EQ(open(a_), OpenFailure::kNotInReach);
  bool denied = false;
  a_->deny(0, kId, [&](EraseOutcome outcome) { denied = outcome.saved; });
  wait();
  EXPECT_TRUE(denied);
}

TEST_F(Declarations, AMajorityOfIntactDisksNeedsNoSuchWord) {
  save_ten_tokens_without(c_, a_);
  restart(b_);
  wait();
  ASSERT_TRUE(a_->declare_lost(c_.node, false));
  cancel(a_);
  EXPECT_EQ(ending(a_), Finish::kCancelled);
  EXPECT_EQ(saved(a_), 10);
}

using CopiedDisks = Declarations;

TEST_F(CopiedDisks, OneThatNoPeerInReachKnowsToBeOldWaits) {
  create(a_);
  wait();
  c_.crash();
  const auto old_disk = b_.disk.contents;
  cancel(a_);
  a_.crash();
  ++b_.disk.place;
  restart(b_, old_disk);
  c_.start();
  wait();
  EXPECT_EQ(open(c_), OpenFailure::kUnavailable);
  restart(b_);
  wait();
  EXPECT_EQ(open(c_), OpenFailure::kUnavailable);
  a_.start();
  wait();
  ASSERT_EQ(open(c_), std::nullopt);
  EXPECT_EQ(ending(c_), Finish::kCancelled);
}

TEST_F(CopiedDisks, ASnapshotWaitsTooWhereRestartsAreDistrusted) {
  for (const auto& member : members_) member->options().distrusts_restarts = true;
  create(a_);
  wait();
  c_.crash();
  const auto snapshot = b_.disk.contents;
  cancel(a_);
  a_.crash();
  restart(b_, snapshot);
  c_.start();
  wait();
  EXPECT_EQ(open(c_), OpenFailure::kUnavailable);
  create(c_, {3, 3});
  drive(c_, 5, {3, 3});
  EXPECT_EQ(saved(c_, {3, 3}), 5);
  a_.start();
  wait();
  ASSERT_EQ(open(c_), std::nullopt);
  EXPECT_EQ(ending(c_), Finish::kCancelled);
}

TEST_F(CopiedDisks, ASnapshotThatHidACancelLosesNoDeliveredTokenAtARestart) {
  create(a_);
  wait();
  c_.crash();
  const auto old_disk = b_.disk.contents;
  cancel(a_);
  a_.crash();
  restart(b_, old_disk);
  c_.start();
  ASSERT_EQ(open(c_), std::nullopt);
  for (uint32_t index = 0; index < 10; ++index) c_->append(kId, index, true_token(kId, index), Finish::kNone);
  ASSERT_TRUE(network_.run_until([&] { return saved(c_) == 10; }));
  for (const auto& member : members_) restart(*member);
  wait(4 * kSecond);
  for (const auto& member : members_) {
    ASSERT_EQ(open(*member), std::nullopt);
    EXPECT_EQ(saved(*member), 10);
    EXPECT_EQ(ending(*member), Finish::kCancelled);
  }
}

TEST_F(CopiedDisks, AWholeGroupComesBackByItself) {
  save_ten_tokens_without(c_, a_);
  for (const auto& member : members_) {
    ++member->disk.place;
    restart(*member);
  }
  wait();
  for (const auto& member : members_) EXPECT_TRUE((*member)->health().current);
  ASSERT_EQ(open(c_), std::nullopt);
  EXPECT_EQ(saved(c_), 10);
}

TEST_F(CopiedDisks, TheEndOfTheLogIsGuardedWhileAPeerWouldNotMissIt) {
  create(a_);
  EXPECT_FALSE(a_.disk.end_of_log_guarded);
  c_.crash();
  wait();
  drive(a_, 1);
  EXPECT_TRUE(a_.disk.end_of_log_guarded);
}

TEST_F(CopiedDisks, AVoteIsAlwaysGuarded) {
  // Or a peer's charge would make the last commit.
  for (const auto& from : members_) {
    for (const auto& to : members_) from->muted.emplace(to->node, RowChanges::kKind);
  }
  create(a_);
  cancel(a_);
  for (const auto& member : members_) EXPECT_TRUE(member->disk.end_of_log_guarded);
}

TEST_F(CopiedDisks, WhatWasWrittenJustAsAPeerFellSilentIsGuardedOnceThatShows) {
  create(a_);
  network_.isolate(c_.node);
  drive(a_, 1);
  wait();
  EXPECT_TRUE(a_.disk.end_of_log_guarded);
}

// That a real store's place changes is for RocksFolder's tests and test_old_disks.py to show.
TEST_F(CopiedDisks, HideNoTokensFromJustAfterAPeerFellSilent) {
  create(a_);
  wait();
  network_.isolate(c_.node);
  const auto old_disk = b_.disk.contents;
  drive(a_, 10);
  ASSERT_EQ(saved(a_), 10);
  a_.crash();
  c_.crash();
  ++b_.disk.place;
  restart(b_, old_disk);
  network_.heal();
  c_.start();
  wait(5 * kSecond);
  EXPECT_EQ(open(c_), OpenFailure::kUnavailable);
  a_.start();
  wait();
  ASSERT_EQ(open(c_), std::nullopt);
  EXPECT_EQ(saved(c_), 10);
}

TEST_F(CopiedDisks, APeerThatCannotWriteIsNoWitness) {
  c_.disk.full = true;
  create(a_);
  wait();
  drive(a_, 1);
  EXPECT_TRUE(a_.disk.end_of_log_guarded);
}

class Regrouping : public Declarations {
 protected:
  static constexpr StreamId kFinished{2, 2};

  // Only A and B have a finished stream, and ten tokens of a running one.
  Regrouping() {
    save_ten_tokens_without(c_, a_);
    create(a_, kFinished);
    drive(a_, kMaxTokens, kFinished);
    a_.crash();
    b_.crash();
  }

  // Each new member, with whose disk it gets.
  std::vector<SimMember*> regroup(const std::map<NodeId, SimMember*>& disks) {
    ReplicaOptions options;
    for (const auto& [node, old] : disks) options.members.push_back(node);
    std::vector<SimMember*> group;
    for (const auto& [node, old] : disks) {
      group.push_back(members_.emplace_back(std::make_unique<SimMember>(network_, node, options)).get());
      if (old != nullptr) group.back()->disk = old->disk;
      group.back()->start();
    }
    wait();
    return group;
  }

  void expect_streams_on(const std::vector<SimMember*>& group) {
    for (SimMember* member : group) {
      EXPECT_TRUE((*member)->health().current);
      ASSERT_EQ(open(*member, kFinished), std::nullopt);
      EXPECT_EQ(saved(*member, kFinished), kMaxTokens);
      ASSERT_EQ(open(*member), std::nullopt);
      EXPECT_EQ(saved(*member), 10);
    }
    drive(*group.back(), 20);
    cancel(*group.back());
    EXPECT_EQ(ending(*group.front()), Finish::kCancelled);
    EXPECT_EQ(saved(*group.front()), 20);
  }
};

TEST_F(Regrouping, EveryMemberMayGetAnotherName) {
  expect_streams_on(regroup({{7, &c_}, {8, &a_}, {9, &b_}}));
}

TEST_F(Regrouping, AMemberMayBeReplacedByOneOfAnotherName) {
  expect_streams_on(regroup({{2, &b_}, {3, &c_}, {9, nullptr}}));
}

TEST_F(Regrouping, ThreeMayBecomeFiveAndThreeAgain) {
  const auto five = regroup({{1, &a_}, {2, &b_}, {3, &c_}, {4, nullptr}, {5, nullptr}});
  for (SimMember* member : five) member->crash();
  expect_streams_on(regroup({{3, five[2]}, {4, five[3]}, {5, five[4]}}));
}

TEST_F(Regrouping, AMinorityOfTheFormerDisksWaitsForTheOperator) {
  const auto group = regroup({{3, &c_}, {8, nullptr}, {9, nullptr}});
  SimMember& former = *group[0];
  EXPECT_THAT(former->health().store_error, HasSubstr("other coordinators"));
  EXPECT_EQ(open(*group[1]), OpenFailure::kUnavailable);
  EXPECT_FALSE(former->declare_lost(former.node, false));
  ASSERT_TRUE(former->declare_lost(former.node, true));
  wait();
  EXPECT_EQ(open(*group[1]), OpenFailure::kNoSuchStream);
}

// As a salvage leaves it if the spare copy of the names is lost too.
TEST_F(Regrouping, AMinorityWhoseHeadersAreDamagedWaitsToo) {
  c_.crash();
  c_.disk.contents[Store::kSalvagedKey] = {};
  c_.disk.contents[key_of(KeyKind::kHeader)] = tagged::encode(StoredHeader{blank_standing({}, 0)});
  const auto group = regroup({{3, &c_}, {8, nullptr}, {9, nullptr}});
  wait();
  restart(*group[0]);
  wait();
  EXPECT_EQ(open(*group[1], kFinished), OpenFailure::kUnavailable);
  EXPECT_THAT((*group[0])->health().store_error, testing::HasSubstr("--accept-loss"));
  EXPECT_TRUE((*group[0])->may_leave_disks_out());
  ASSERT_TRUE((*group[0])->declare_lost(group[0]->node, true));
  wait();
  for (const auto& member : group) EXPECT_TRUE(member->replica().health().current);
}

TEST_F(Regrouping, OneOfThreeGoesOnAloneOnlyWhenToldAndMayThenGrow) {
  SimMember& alone = *regroup({{1, &a_}})[0];
  EXPECT_FALSE(alone->health().has_majority);
  ASSERT_TRUE(alone->declare_lost(alone.node, true));
  wait();
  alone.crash();
  expect_streams_on(regroup({{1, &alone}, {8, nullptr}, {9, nullptr}}));
}

TEST_F(Regrouping, AStartWithTheWrongClusterFileCanBeTakenBack) {
  SimMember& mistaken = *regroup({{1, &a_}})[0];
  mistaken.crash();
  b_.start();
  restart(a_, mistaken.disk.contents);
  wait();
  EXPECT_FALSE(a_->health().disk_suspect);
  ASSERT_EQ(open(a_, kFinished), std::nullopt);
  EXPECT_EQ(saved(a_, kFinished), kMaxTokens);
}

}  // namespace
}  // namespace moehub
