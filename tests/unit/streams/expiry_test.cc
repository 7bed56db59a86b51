#include "unit/streams/group_fixture.h"

namespace moehub {
namespace {

class Expiry : public GroupFixture {
 protected:
  static constexpr Micros kRetention = 5 * kSecond;
  static constexpr Micros kBriefDeadline = 10 * kSecond;
  // After which nothing is left of such a stream.
  static constexpr Micros kBriefLife = 70 * kSecond;

  Expiry() : GroupFixture({.retention = kRetention, .log_slots = 8}) {}

  void finish(const StreamId& id) {
    drive(a_, kMaxTokens, id);
    a_->close(id);
  }
  void restart_all_with(Micros retention) {
    for (const auto& member : members_) {
      member->options().retention = retention;
      restart(*member);
    }
    wait(100 * kMillisecond);
  }
  void expect_gone_everywhere() {
    for (const auto& member : members_) EXPECT_EQ(open(*member), OpenFailure::kNoSuchStream);
  }
  // With a deadline that a test can outwait.
  void create_brief(const StreamId& id, bool keyed = false) {
    Request request = make_request(a_->wall(), kMaxTokens);
    request.deadline_wall = request.created_wall + kBriefDeadline;
    a_->create(id, request, keyed);
    ASSERT_TRUE(network_.run_until([&] { return a_.replica().view(id).has_value(); }));
  }
  static size_t records(const SimMember& member) {
    const ReplicaHealth health = member.replica().health();
    return health.finished_records + health.records_in_memory;
  }
};

TEST_F(Expiry, LeavesNothingBehindButRunningStreams) {
  create(a_);
  for (uint64_t n = 0; n < 300; ++n) {
    create_brief({2, n});
    finish({2, n});
  }
  EXPECT_EQ(open(b_, {2, 299}), std::nullopt);
  b_->close({2, 299});
  wait(kRetention + kSecond);
  EXPECT_EQ(open(b_, {2, 299}), OpenFailure::kNoSuchStream);
  const auto is_trace = [](const auto& stored) {
    return stored.first.starts_with(key_of(KeyKind::kErased)) ||
           stored.first.starts_with(key_of(KeyKind::kLedger));
  };
  for (const auto& member : members_) {
    EXPECT_EQ(records(*member), 1);
    EXPECT_LE(std::ranges::count_if(member->disk.contents, std::not_fn(is_trace)), 2 + 8 + 2);
  }
  wait(kBriefLife);
  const auto is_row = [](const auto& stored) { return stored.first.starts_with(key_of(KeyKind::kLedger)); };
  for (const auto& member : members_)
    EXPECT_LE(std::ranges::count_if(member->disk.contents, std::not_fn(is_row)), 2 + 8 + 2);
  wait(20 * kSecond);  // for their charges to be folded
  for (const auto& member : members_) {
    // The version, the header, the log, one record's two keys, and the usage's total, start and three marks.
    EXPECT_LE(member->disk.contents.size(), 2 + 8 + 2 + 5);
  }
}

TEST_F(Expiry, EmptiesAnIdleLogWithoutLosingRunningStreams) {
  create(a_, {2, 2});
  drive(a_, 5, {2, 2});
  create(a_);
  finish(kId);
  wait(kRetention + 25 * kSecond);
  for (const auto& member : members_) {
    EXPECT_THAT(stored_lengths(member->disk), testing::ElementsAre(std::pair(StreamId{2, 2}, 5U)));
    // The version, the header, the running record's two keys, and the other's erasure and charge.
    EXPECT_EQ(member->disk.contents.size(), 2 + 2 + 2);
    EXPECT_EQ(member->disk.erasures_since_purge, 0);
  }
}

TEST_F(Expiry, AnUnfinishedRecordGoesAfterItsDeadline) {
  Request request = make_request(a_->wall(), kMaxTokens);
  request.deadline_wall = request.created_wall + kSecond;
  a_->create(kId, request, false);
  wait();
  a_->close(kId);
  EXPECT_EQ(records(b_), 1);
  wait(kRetention);
  for (const auto& member : members_) EXPECT_EQ(stored_lengths(member->disk).size(), 0);
}

TEST_F(Expiry, ARequestMayAskToBeKeptForLess) {
  Request request = make_request(a_->wall(), kMaxTokens);
  request.retention = kSecond;
  a_->create(kId, request, false);
  create(a_, {2, 2});
  wait();
  finish(kId);
  finish({2, 2});
  EXPECT_EQ(open(b_), std::nullopt);
  b_->close(kId);
  wait();
  for (const auto& member : members_) {
    EXPECT_EQ(open(*member), OpenFailure::kNoSuchStream);
    EXPECT_EQ(stored_lengths(member->disk).size(), 1);
  }
}

TEST_F(Expiry, ALaggingMemberDoesNotBringARecordBack) {
  create(a_);
  wait();
  network_.isolate(c_.node);
  finish(kId);
  wait(2 * kRetention);
  network_.heal();
  wait();
  for (const auto& member : members_) EXPECT_EQ(open(*member), OpenFailure::kNoSuchStream);
  EXPECT_EQ(records(c_), 0);
}

// b and c are a majority, and after the wipe only a knows that the stream ended.
TEST_F(Expiry, AWipedMemberAndALaggingOneDoNotBringARecordBack) {
  create(a_);
  wait();
  mute(a_, c_);
  mute(b_, c_);
  cancel(a_);
  a_->close(kId);
  b_.crash();
  b_.muted.clear();
  wait(kRetention);
  wipe(b_);
  wait(110 * kMillisecond);  // its greeting can take a heartbeat, and it then merges and commits
  ASSERT_TRUE(b_->health().current);
  EXPECT_NE(open(b_), std::nullopt);
  EXPECT_NE(open(c_), std::nullopt);
  a_.muted.clear();
  wait();
  for (const auto& member : members_) EXPECT_EQ(open(*member), OpenFailure::kNoSuchStream);
}

TEST_F(Expiry, AnOldDiskDoesNotBringARecordBack) {
  create(a_);
  wait();
  const auto old_disk = c_.disk.contents;
  finish(kId);
  wait(2 * kRetention);
  restart(c_, old_disk);
  wait();
  for (const auto& member : members_) EXPECT_EQ(records(*member), 0);
}

TEST_F(Expiry, AKeyJoinsItsStreamThenIsRefusedAndOnlyOnceNoCopyCanBeLeftStartsAnother) {
  c_.crash();
  create_brief(kId, true);
  cancel(a_);
  a_->close(kId);
  create(b_, kId, true);
  EXPECT_EQ(ending(b_), Finish::kCancelled);
  b_->close(kId);
  wait(kRetention);
  b_->create(kId, make_request(b_->wall(), kMaxTokens), true);
  wait();
  EXPECT_EQ(b_.failures.at(kId), OpenFailure::kNoSuchStream);
  wait(kBriefLife);
  create(b_, kId, true);
  drive(b_, kMaxTokens);
  EXPECT_EQ(ending(b_), Finish::kLength);
}

TEST_F(Expiry, ARecordKeepsTheRetentionThatItWasMadeWith) {
  restart_all_with(100 * kRetention);
  Request request = make_request(a_->wall(), kMaxTokens);
  request.retention = kRetention;
  a_->create(kId, request, false);
  create(a_, {2, 2});
  wait();
  finish(kId);
  finish({2, 2});
  restart_all_with(kSecond);
  wait();
  EXPECT_EQ(open(b_), std::nullopt);
  restart_all_with(1000 * kRetention);
  wait(kRetention);
  expect_gone_everywhere();
  EXPECT_EQ(open(b_, {2, 2}), std::nullopt);
}

TEST_F(Expiry, AMemberThatWakesToAnEndingDoesNotDateItAnew) {
  for (const Micros pause : {2 * kRetention, kBriefLife}) {
    const StreamId id{3, static_cast<uint64_t>(pause)};
    create_brief(id);
    wait(kSecond);
    network_.pause(c_.node);
    finish(id);
    wait(pause);
    network_.resume(c_.node);
    wait(kSecond);
    for (const auto& member : members_) EXPECT_EQ(open(*member, id), OpenFailure::kNoSuchStream);
  }
}

TEST_F(Expiry, AnOldDiskDoesNotBringARecordBackWhileAPeerIsAway) {
  create(a_);
  wait();
  const auto old_disk = b_.disk.contents;
  cancel(a_);
  a_->close(kId);
  wait(2 * kRetention);
  c_.crash();
  restart(b_, old_disk);
  wait(4 * kSecond);
  c_.start();
  wait();
  expect_gone_everywhere();
}

TEST_F(Expiry, AWipedMemberWithAShorterDeadlineRemembersAnEndingForAsLongAsAnyCopyLasts) {
  create(a_);
  wait();
  c_.crash();
  cancel(a_);
  a_->close(kId);
  wait(2 * kRetention);
  b_.options().longest_deadline = kSecond;
  wipe(b_);
  wait();
  ASSERT_TRUE(a_->declare_lost(c_.node, true));
  wait(kBriefLife);
  ASSERT_TRUE(b_->health().current);
  a_.crash();
  c_.start();
  wait();
  EXPECT_EQ(open(b_), OpenFailure::kNoSuchStream);
  EXPECT_EQ(open(c_), OpenFailure::kNoSuchStream);
}

TEST_F(Expiry, ARetryAtAMemberThatLacksTheRecordKeepsItsDeadline) {
  network_.isolate(c_.node);
  create_brief(kId, true);
  const Micros deadline = a_->view(kId)->request.deadline_wall;
  wait();
  for (SimMember* peer : {&a_, &b_}) peer->muted.emplace(c_.node, RecordChanges::kKind);
  network_.heal();
  create(c_, kId, true);
  wait();
  for (SimMember* member : {&a_, &c_}) EXPECT_EQ((*member)->view(kId)->request.deadline_wall, deadline);
}

TEST_F(Expiry, ARequestIsLateOnceItIsOldOrItsIdHasBeenDenied) {
  const Micros sent = a_->wall();
  wait();
  EXPECT_FALSE(b_->is_late(kId, sent));
  EXPECT_TRUE(b_->is_late(kId, sent + 10 * kSecond));
  ASSERT_EQ(open(a_), OpenFailure::kNoSuchStream);
  for (const auto& member : members_) {
    EXPECT_TRUE((*member)->is_late(kId, sent));
    EXPECT_FALSE((*member)->is_late(kId, (*member)->wall()));
    EXPECT_FALSE((*member)->is_late({2, 2}, sent));
  }
  wait(ReplicaOptions{}.longest_delay);
  EXPECT_TRUE(b_->is_late({2, 2}, sent));
}

TEST_F(Expiry, APeersWordThatARecordHasExpiredWaitsForTheTime) {
  create(a_);
  finish(kId);
  const Micros expires = a_->wall() + kRetention / 2;
  wait(100 * kMillisecond);
  c_.crash();
  const Erasure early{kId, 0, expires + 3600 * kSecond, Erasure::Cause::kExpired, {}, kNever, expires, true};
  c_.disk.contents[key_of(early)] = *entry_of({}, early).value;
  c_.start();
  wait(kSecond);
  for (const auto& member : members_) {
    EXPECT_EQ(open(*member), std::nullopt);
    (*member)->close(kId);
  }
  wait();
  expect_gone_everywhere();
  for (const auto& member : members_) EXPECT_EQ(stored_lengths(member->disk).size(), 0);
}

TEST_F(Expiry, OneWildClockExpiresNothingAndPassesNoDeadline) {
  create(a_);
  network_.set_wall_skew(c_.node, 24 * 3600 * kSecond);
  finish(kId);
  wait();
  EXPECT_TRUE(c_->health().clock_far_off);
  EXPECT_FALSE(a_->health().clock_far_off);
  EXPECT_FALSE(c_->has_passed(a_->wall() + kSecond));
  EXPECT_TRUE(c_->has_passed(a_->wall() - kSecond));
  EXPECT_EQ(open(c_), std::nullopt);
}

}  // namespace
}  // namespace moehub
