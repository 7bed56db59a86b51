#include "unit/streams/group_fixture.h"

namespace moehub {
namespace {

// C's links take the parameter's time each way, for good.
class ASlowPeer : public GroupFixture, public testing::WithParamInterface<Micros> {
 protected:
  ASlowPeer() {
    create(a_);
    drive(a_, 10);
    wait();
    for (const NodeId peer : {a_.node, b_.node}) {
      network_.set_delay(peer, c_.node, {GetParam()});
      network_.set_delay(c_.node, peer, {GetParam()});
    }
    wait(10 * kSecond);
  }

  bool becomes_current(const SimMember& member) {
    return network_.run_until([&] { return member.replica().health().current; }, 20 * GetParam());
  }
};

TEST_P(ASlowPeer, IsMergedFromByRestartedMembers) {
  restart(a_);
  restart(b_);
  EXPECT_TRUE(becomes_current(a_));
  EXPECT_TRUE(becomes_current(b_));
}

TEST_P(ASlowPeer, CatchesUpFromAnEmptyDisk) {
  wipe(c_);
  ASSERT_TRUE(becomes_current(c_));
  EXPECT_EQ(stored_lengths(c_.disk)[kId], 10);
}

TEST_P(ASlowPeer, DoesNotKeepAVoteFromEnding) {
  cancel(a_);
  EXPECT_EQ(ending(a_), Finish::kCancelled);
}

INSTANTIATE_TEST_SUITE_P(Delays, ASlowPeer, testing::Values(300 * kMillisecond, 800 * kMillisecond));

class ALivePeer : public GroupFixture {};

TEST_F(ALivePeer, ThatCannotBeMergedFromIsAwaitedOnlyForAWhile) {
  create(a_);
  wait();
  c_.muted.emplace(a_.node, RecordChanges::kKind);
  restart(a_);
  wait();
  EXPECT_TRUE(a_->health().catching_up);
  wait();
  EXPECT_FALSE(a_->health().catching_up);
  EXPECT_FALSE(a_->health().current);
  ASSERT_EQ(open(a_), std::nullopt);
  drive(a_, 10);
  EXPECT_EQ(saved(a_), 10);

  c_.muted.clear();
  wait();
  EXPECT_TRUE(a_->health().current);
}

TEST_F(ALivePeer, ThatIsTooSlowToAnswerCannotBringBackADeniedRequest) {
  for (const SimMember* peer : {&a_, &b_}) {
    mute(c_, *peer);
    c_.muted.erase({peer->node, AskRecords::kKind});
  }
  c_->create(kId, make_request(c_->wall(), kMaxTokens), false);
  wait(100 * kMillisecond);
  ASSERT_TRUE(c_->holds(kId));
  for (const SimMember* peer : {&a_, &b_}) {
    network_.set_delay(peer->node, c_.node, {2 * kSecond});
    network_.set_delay(c_.node, peer->node, {2 * kSecond});
  }
  wait(5 * kSecond);
  ASSERT_TRUE(b_->is_alive(c_.node));
  ASSERT_EQ(open(b_), OpenFailure::kNotInReach);

  c_.muted.clear();
  bool denied = false;
  b_->deny(0, kId, [&](const EraseOutcome& outcome) { denied = outcome.saved; });
  wait(10 * kSecond);
  ASSERT_TRUE(denied);
  network_.set_delay({});
  wait(5 * kSecond);
  for (const auto& member : members_) EXPECT_EQ(open(*member), OpenFailure::kNoSuchStream);
}

// A copy that is turned away stays listed, so only the answer itself can tell that its fetch is over.
TEST_F(ALivePeer, IsMergedFromThoughItsCopyComesLateAndIsTurnedAway) {
  for (const SimMember* peer : {&a_, &b_}) {
    mute(c_, *peer);
    c_.muted.erase({peer->node, AskRecords::kKind});
  }
  c_->create(kId, make_request(c_->wall(), kMaxTokens), false);
  wait(100 * kMillisecond);
  c_->close(kId);
  bool denied = false;
  b_->deny(0, kId, [&](const EraseOutcome& outcome) { denied = outcome.saved; });
  b_.muted = {{c_.node, Erasures::kKind}, {c_.node, RecordChanges::kKind}};
  a_.muted = b_.muted;
  wait();
  ASSERT_TRUE(denied);

  restart(a_);
  c_.muted.clear();
  network_.set_delay(c_.node, a_.node, {600 * kMillisecond});
  EXPECT_TRUE(network_.run_until([&] { return a_.replica().health().current; }));
  EXPECT_TRUE(c_->holds(kId));
  EXPECT_FALSE(a_->holds(kId));
}

}  // namespace
}  // namespace moehub
