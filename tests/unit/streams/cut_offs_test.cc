// `moehub erase` takes every earlier request and no later one, under any clocks within the skew.

#include <random>

#include "unit/streams/group_fixture.h"

namespace moehub {
namespace {

class CutOffs : public GroupFixture, public testing::WithParamInterface<int> {
 protected:
  CutOffs() {
    for (const auto& member : members_) set_any_clock(*member);
    wait(5 * kSecond);
  }

  bool toss() { return random_() % 2 == 0; }

  // Any two are within the skew.
  void set_any_clock(SimMember& member) {
    network_.set_wall_skew(member.node, (static_cast<Micros>(random_() % 29) - 14) * kSecond);
  }

  EraseOutcome erase_before(SimMember& member, Micros cut_off_wall) {
    std::optional<EraseOutcome> outcome;
    member->erase_before(0, cut_off_wall, [&](EraseOutcome given) { outcome = given; });
    EXPECT_TRUE(network_.run_until([&] { return outcome.has_value(); }, 70 * kSecond));
    return outcome.value_or(EraseOutcome{});
  }

  bool erase_all(SimMember& member) {
    const EraseOutcome first = erase_before(member, 0);
    return first.saved && erase_before(member, first.cut_off_wall).saved;
  }

  void strand_a_request_at_a() {
    for (const MessageKind kind : {RecordCopies::kKind, RecordChanges::kKind}) {
      for (SimMember* peer : {&b_, &c_}) a_.muted.emplace(peer->node, kind);
    }
    a_->create(kId, make_request(a_->wall(), kMaxTokens), false);
    wait(200 * kMillisecond);
    a_.crash();
    a_.muted.clear();
    ASSERT_TRUE(stored_lengths(a_.disk).contains(kId));
  }

  std::mt19937 random_{static_cast<uint32_t>(GetParam())};
};

TEST_P(CutOffs, SpareALaterRequestThoughOneHolderIsWipedAndTheOtherAway) {
  network_.isolate(c_.node);
  set_any_clock(b_);
  wait(5 * kSecond);
  ASSERT_TRUE(erase_all(toss() ? a_ : b_));
  b_.crash();
  wipe(a_);
  if (toss()) restart(c_);
  network_.heal();
  wait(4 * kSecond);
  create(toss() ? a_ : c_);
  b_.start();
  wait(5 * kSecond);
  for (const auto& member : members_) EXPECT_EQ(open(*member), std::nullopt);
}

TEST_P(CutOffs, ReachARequestThatWasDatedAheadThoughThoseWhoHeardItHaveRestarted) {
  c_.crash();
  wipe(b_);
  wait(5 * kSecond);
  strand_a_request_at_a();
  restart(b_);
  c_.start();
  wait(4 * kSecond);
  ASSERT_TRUE(b_->declare_lost(a_.node, /*accept_loss=*/true));
  wait();
  ASSERT_TRUE(erase_all(toss() ? b_ : c_));
  a_.start();
  wait(5 * kSecond);
  for (const auto& member : members_) EXPECT_FALSE(stored_lengths(member->disk).contains(kId));
}

TEST_P(CutOffs, ReachARequestThoughTheTimeHasFallenBack) {
  strand_a_request_at_a();
  for (SimMember* member : {&b_, &c_}) set_any_clock(*member);
  wait(4 * kSecond);
  ASSERT_TRUE(erase_all(toss() ? b_ : c_));
  a_.start();
  wait(5 * kSecond);
  for (const auto& member : members_) EXPECT_FALSE(stored_lengths(member->disk).contains(kId));
}

INSTANTIATE_TEST_SUITE_P(Seeds, CutOffs, testing::Range(0, 40));

}  // namespace
}  // namespace moehub
