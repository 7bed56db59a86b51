// Whatever fails just after it, "no such stream" stays true, and takes no request that was acknowledged.

#include "unit/streams/group_fixture.h"

namespace moehub {
namespace {

class Final404 : public GroupFixture {
 protected:
  static constexpr Micros kRetention = 30 * kSecond;

  Final404() : GroupFixture({.retention = kRetention, .longest_deadline = 3600 * kSecond}) {}

  void finish_a_stream() {
    create(a_);
    drive(a_, kMaxTokens);
    a_->close(kId);
    wait();
  }
};

TEST_F(Final404, AnExpiryThatNoMajorityHasSavedIsNoAnswer) {
  finish_a_stream();
  wait(kRetention - 3 * kSecond);
  b_.disk.hung = c_.disk.hung = true;
  wait();
  EXPECT_EQ(open(a_), OpenFailure::kUnavailable);
  b_.disk.hung = false;
  EXPECT_EQ(open(a_), OpenFailure::kNoSuchStream);
}

TEST_F(Final404, AnExpiryHoldsThoughTheClocksStepBackWithinTheirSkew) {
  finish_a_stream();
  c_.crash();
  wait(kRetention);
  ASSERT_EQ(open(a_), OpenFailure::kNoSuchStream);
  a_.crash();
  b_.crash();
  for (SimMember* member : {&b_, &c_}) {
    network_.set_wall_skew(member->node, -20 * kSecond);
    member->start();
  }
  wait(4 * kSecond);
  EXPECT_EQ(open(c_), OpenFailure::kNoSuchStream);
}

TEST_F(Final404, OneMembersExpiryAndAnothersIgnoranceAreNoAnswer) {
  mute(a_, c_);
  mute(b_, c_);
  finish_a_stream();
  network_.isolate(a_.node);
  while (a_->holds(kId)) {
    network_.jump_clocks(a_.node, kSecond / 2);
    wait(kSecond / 10);
  }
  b_.crash();
  network_.set_wall_error(a_.node, 0);
  network_.heal();
  const bool was_denied = open(a_) == OpenFailure::kNoSuchStream;
  a_.crash();
  b_.muted.clear();
  b_.start();
  wait(4 * kSecond);
  EXPECT_NE(was_denied, !open(b_).has_value());
}

// b dies at some point of a denial, c starts again, and a then has an earlier request acknowledged if it can.
class HalfADenial : public Final404, public testing::WithParamInterface<std::tuple<bool, bool, Micros>> {};

TEST_P(HalfADenial, TakesNoRequestThatIsAcknowledgedLater) {
  const auto [keyed, spreads, delay] = GetParam();
  uint64_t acknowledged = 0;
  for (uint64_t step = 0; step < 40; ++step) {
    const StreamId id{2, step};
    const Request request = make_request(a_->wall(), kMaxTokens);
    for (const SimMember* peer : {&b_, &c_}) a_.muted.emplace(peer->node, RecordCopies::kKind);
    a_->create(id, request, keyed, {}, {}, request.created_wall, /*may_differ=*/keyed);
    wait(100 * kMillisecond);
    a_.crash();
    a_.muted.clear();
    if (!spreads) b_.muted = {{c_.node, Erasures::kKind}, {c_.node, RecordChanges::kKind}};
    bool denied = false;
    b_->deny(0, id, [&](EraseOutcome outcome) { denied = outcome.saved; });
    wait(static_cast<Micros>(step * step) * 20);
    b_.crash();
    b_.muted.clear();
    if (delay == 0) restart(c_);
    wait(delay);
    a_.start();
    wait();
    const bool opened = !open(a_, id);
    a_->close(id);
    ASSERT_FALSE(opened && denied) << step;
    b_.start();
    wait();
    acknowledged += opened;
    if (!opened) continue;
    for (const auto& member : members_) ASSERT_TRUE(stored_lengths(member->disk).contains(id)) << step;
  }
  EXPECT_GT(acknowledged, spreads ? 0 : 39);
}

INSTANTIATE_TEST_SUITE_P(, HalfADenial,
                         testing::Combine(testing::Bool(), testing::Bool(),
                                          testing::Values(0, 10 * kSecond)));

TEST_F(Final404, APledgeGoesWithItsDenial) {
  c_.crash();
  a_->deny(0, kId, [](EraseOutcome) {});
  wait();
  ASSERT_TRUE(b_.disk.contents.contains(key_of(KeyKind::kPledge, kId)));
  restart(b_);
  wait(3700 * kSecond);
  EXPECT_FALSE(b_.disk.contents.contains(key_of(KeyKind::kPledge, kId)));
}

}  // namespace
}  // namespace moehub
