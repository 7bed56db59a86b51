#include "unit/streams/usage_fixture.h"

namespace moehub {
namespace {

// Two attempts with one key are let through at once, by members of which only one has heard of an era.
class AttemptsInTwoEras : public Usages, public testing::WithParamInterface<std::tuple<Micros, Micros>> {
 protected:
  void SetUp() override {
    for (const SimMember* peer : {&a_, &b_}) {
      mute(c_, *peer);
      c_.muted.erase({peer->node, AskRecords::kKind});
      for (const MessageKind kind : {SaveRows::kKind, RowChanges::kKind}) c_.muted.emplace(peer->node, kind);
    }
    c_->ledger().save({LedgerRow{key_of(Account{0, std::get<0>(GetParam())})}}, [](bool) {});
    wait(10 * kMillisecond);
    const Request request = request_at(a_);
    c_->create(kId, request, /*may_exist=*/true);
    ASSERT_TRUE(network_.run_until([&] { return c_.replica().holds(kId); }));
    wait(100 * kMillisecond);
    mute(c_, a_);
    mute(c_, b_);
    begin(a_, request, 10, kId, /*keyed=*/true);
    wait(kSecond);
    c_.crash();
    c_.muted.clear();
    drive(a_, kMaxTokens);
    a_->close(kId);
  }

  void let_both_rest() {
    a_.crash();
    b_.crash();
    wait(std::get<1>(GetParam()));
    a_.start();
    b_.start();
    wait();
  }
};

TEST_P(AttemptsInTwoEras, CountOnceHoweverLongOneOfTheMembersIsAway) {
  wait(kDeadline + kSecond);
  begin(a_, kMaxTokens, {2, 2});
  let_both_rest();
  wait(5 * kLongAfter);
  c_.start();
  for (int reading = 0; reading < 20; ++reading) {
    wait(kLongAfter / 2);
    ASSERT_EQ(read(*members_[reading % 3]), counts_of(2, 2 * kMaxTokens));
  }
  EXPECT_EQ(usage_rows(b_), 2) << "only the eras' totals are left";
}

TEST_P(AttemptsInTwoEras, LaterStreamsLeaveNoReceiptsWhileThatMemberIsAway) {
  let_both_rest();
  ASSERT_TRUE(a_->declare_lost(c_.node));
  wait(kLongAfter);
  for (uint64_t number = 0; number < 10; ++number) begin(a_, kMaxTokens, {2, number}, /*keyed=*/true);
  wait(2 * kLongAfter);
  EXPECT_EQ(usage_rows(b_), 2) << "the total, and the first stream's receipt";
}

constexpr Micros kLowestEra = 1;
constexpr Micros kHighestFirstEra = Micros{1} << 48;
INSTANTIATE_TEST_SUITE_P(ErasAndRests, AttemptsInTwoEras,
                         testing::Combine(testing::Values(kLowestEra, kHighestFirstEra),
                                          testing::Values(0, 2 * kLongAfter)));

// Twins reach two members that know different eras. What the second has charged returns only from a backup.
class Twins : public Usages, public testing::WithParamInterface<std::tuple<Micros, Micros>> {};

TEST_P(Twins, CountOnceThoughOneMembersRowsComeAfterTheReceiptHasGone) {
  const auto [era, gap] = GetParam();
  for (const SimMember* peer : {&a_, &b_}) {
    for (const MessageKind kind : {SaveRows::kKind, RowChanges::kKind}) c_.muted.emplace(peer->node, kind);
  }
  c_->ledger().save({LedgerRow{key_of(Account{0, era})}}, [](bool) {});
  wait(10 * kMillisecond);
  const auto attempt_at = [](SimMember& member) {
    member->create(kId, request_at(member), /*may_exist=*/true, {}, {}, kNever, /*may_differ=*/true);
  };
  // Nobody hears of the first attempt, so the second member makes a copy of its own.
  for (const SimMember* peer : {&a_, &b_}) {
    mute(c_, *peer);
    c_.muted.erase({peer->node, AskRecords::kKind});
  }
  attempt_at(c_);
  wait(100 * kMillisecond);
  mute(c_, a_);
  mute(c_, b_);
  wait(gap);
  attempt_at(a_);
  ASSERT_TRUE(network_.run_until([&] { return a_.replica().view(kId).has_value(); }));
  a_->claim(kId);
  drive(a_, 10);
  wait(kSecond);
  erase(a_);
  wait(kSecond);
  std::vector<LedgerRow> backup;
  std::ranges::copy(c_->ledger().rows().rows_of(RowKind::kUsage), std::back_inserter(backup));
  c_.muted.clear();
  wipe(c_);
  wait(3 * kLongAfter);
  for (const LedgerRow& row : backup) save(row);
  EXPECT_EQ(read(a_), counts_of(1, 10));
}

INSTANTIATE_TEST_SUITE_P(ErasAndGaps, Twins,
                         testing::Combine(testing::Values(kLowestEra, kHighestFirstEra),
                                          testing::Values(kSecond, 2 * kSecond)));

}  // namespace
}  // namespace moehub
