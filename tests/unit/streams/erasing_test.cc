#include "unit/streams/group_fixture.h"

namespace moehub {
namespace {

class Erasing : public GroupFixture {
 protected:
  static constexpr Micros kRetention = 60 * kSecond;

  Erasing() : GroupFixture({.retention = kRetention}) {}

  void finish(const StreamId& id = kId, OwnerId owner = 0) {
    Request request = make_request(a_->wall(), kMaxTokens);
    request.owner = owner;
    request.deadline_wall = request.created_wall + 30 * kSecond;
    a_->create(id, request, false);
    ASSERT_TRUE(network_.run_until([&] { return a_.replica().view(id).has_value(); }));
    drive(a_, kMaxTokens, id);
    a_->close(id);
  }

  // Empty unless it is saved.
  std::optional<uint64_t> erase(SimMember& member, std::optional<StreamId> id = kId, OwnerId owner = 0) {
    std::optional<EraseOutcome> outcome;
    member->erase(owner, id, [&](EraseOutcome done) { outcome = done; });
    EXPECT_TRUE(network_.run_until([&] { return outcome.has_value(); }));
    return outcome && outcome->saved ? std::optional(outcome->streams) : std::nullopt;
  }

  void expect_gone_everywhere() {
    wait();
    for (const auto& member : members_) {
      EXPECT_EQ(open(*member), OpenFailure::kNoSuchStream);
      EXPECT_FALSE(member->disk.contents.contains(key_of(KeyKind::kOrigin, kId)));
    }
  }
};

TEST_F(Erasing, EndsARunningStreamAndCanBeRepeated) {
  create(a_);
  drive(a_, 5);
  EXPECT_EQ(erase(b_), 1);
  EXPECT_EQ(erase(c_), 1);
  wait();
  EXPECT_TRUE(a_->view(kId).value().expired);
  expect_gone_everywhere();
}

TEST_F(Erasing, LeavesAnotherOwnersStream) {
  finish();
  EXPECT_EQ(erase(b_, kId, 7), 0);
  EXPECT_EQ(erase(b_, StreamId{9, 9}), 0);
  EXPECT_EQ(open(b_), std::nullopt);
}

TEST_F(Erasing, NeedsAMajorityOfDisks) {
  finish();
  b_.crash();
  c_.disk.hung = true;
  EXPECT_EQ(erase(a_), std::nullopt);
  EXPECT_EQ(erase(a_, std::nullopt), std::nullopt);
}

TEST_F(Erasing, AMemberThatMissedItCannotServeTheStream) {
  finish();
  network_.isolate(c_.node);
  ASSERT_EQ(erase(a_), 1);
  EXPECT_EQ(open(c_), OpenFailure::kUnavailable);

  // Nor with a member that has lost its copy of the erasure.
  a_.crash();
  wipe(b_);
  network_.heal();
  wait();
  EXPECT_EQ(open(c_), OpenFailure::kUnavailable);
  EXPECT_EQ(open(b_), OpenFailure::kUnavailable);
  a_.start();
  expect_gone_everywhere();
}

TEST_F(Erasing, OutlastsARestoredDiskAndThenGoesItself) {
  finish();
  const auto backup = c_.disk.contents;
  ASSERT_EQ(erase(a_), 1);
  wait(kRetention / 2);
  restart(c_, backup);
  EXPECT_NE(open(c_), std::nullopt);
  expect_gone_everywhere();

  wait(2 * kRetention);
  EXPECT_FALSE(a_.disk.contents.contains(key_of(KeyKind::kErased, kId)));
  restart(c_, backup);
  expect_gone_everywhere();
}

TEST_F(Erasing, AKeyCannotBringItBack) {
  create(a_, kId, true);
  a_->close(kId);
  ASSERT_EQ(erase(a_), 1);
  b_->create(kId, make_request(b_->wall(), kMaxTokens), true);
  wait();
  EXPECT_EQ(b_.failures.at(kId), OpenFailure::kNoSuchStream);
}

TEST_F(Erasing, TakesAllOfAnOwnersStreamsEvenFromAMemberThatMissedThem) {
  constexpr uint64_t kStreams = 600;
  finish(kId, 8);
  for (SimMember* member : {&a_, &b_}) mute(*member, c_);
  for (uint64_t n = 0; n < kStreams; ++n) finish({2, n}, 7);
  a_.crash();
  EXPECT_EQ(erase(c_, std::nullopt, 7), kStreams);
  for (SimMember* member : {&a_, &b_}) member->muted.clear();
  a_.start();
  wait();
  for (const auto& member : members_)
    EXPECT_THAT(stored_lengths(member->disk), testing::ElementsAre(testing::Key(kId)));
}

}  // namespace
}  // namespace moehub
