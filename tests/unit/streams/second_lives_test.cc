// A key makes a second stream with its first one's id, once the erasure of that has lapsed.

#include "unit/streams/group_fixture.h"

namespace moehub {
namespace {

class SecondLives : public GroupFixture {
 protected:
  static constexpr Micros kDeadline = 10 * kSecond;
  static constexpr Micros kRetention = 30 * kSecond;
  static constexpr Micros kSkew = 2 * kSecond;
  static constexpr Micros kDelay = 10 * kSecond;
  static constexpr Micros kErasuresLife = kDeadline + kRetention + kSkew + kDelay;
  static constexpr StreamId kFollowUp{2, 2};

  SecondLives()
      : GroupFixture({.retention = kRetention,
                      .longest_deadline = kDeadline,
                      .longest_delay = kDelay,
                      .max_clock_skew = kSkew}) {}

  static void send(SimMember& member, const StreamId& id, std::vector<StreamId> sources = {}) {
    Request request = make_request(member->wall(), kMaxTokens);
    request.deadline_wall = request.created_wall + kDeadline;
    request.sources = std::move(sources);
    member.failures.erase(id);
    member->create(id, request, true, {.digest = id.low, .epoch = 77}, std::nullopt, kNever, true);
  }

  void acknowledge(const StreamId& id, std::vector<StreamId> sources = {}) {
    send(a_, id, std::move(sources));
    ASSERT_TRUE(network_.run_until([&] { return a_.replica().view(id).has_value(); }));
    a_->close(id);
  }

  void delete_alone(const StreamId& id) {
    a_->erase(0, id, [](EraseOutcome outcome) { EXPECT_TRUE(outcome.saved); });
  }
  void delete_with_follow_ups(const StreamId& id) {
    delete_alone(id);
    a_->erase_follow_ups(0, {id}, [](EraseOutcome outcome) { EXPECT_TRUE(outcome.saved); });
  }

  // C has the first stream's erasures, and is down from then on.
  void follow_the_second_stream_without_c() {
    acknowledge(kId);
    delete_with_follow_ups(kId);
    wait();
    c_.crash();
    wait(kErasuresLife);
    acknowledge(kId);
    wait(kRetention);
    acknowledge(kFollowUp, {kId});
  }

  void start_c_while_nobody_knows_the_time() {
    a_.crash();
    b_.crash();
    network_.set_wall_skew(c_.node, -3600 * kSecond);
    a_.start();
    c_.start();
    wait(3 * kSecond);
    b_.start();
    wait(5 * kSecond);
  }
};

// Whether the first stream was deleted, the member whose clock is off, and by how much.
class RetriesAroundALapse : public SecondLives,
                            public testing::WithParamInterface<std::tuple<bool, NodeId, Micros>> {};

TEST_P(RetriesAroundALapse, AreKeptWithTheirFollowUpsIfTheyAreAcknowledged) {
  constexpr uint64_t kKeys = 150;
  constexpr Micros kStep = 4 * kMillisecond;
  constexpr Micros kBetweenLapses = 23 * kMillisecond;  // so they fall anywhere between two turns of expiry
  const auto [deletes, node, skew] = GetParam();
  network_.set_wall_skew(node, skew);
  network_.set_delay({.least = 10 * kMillisecond});
  wait(5 * kSecond);
  Micros lapses_at = network_.now() + kErasuresLife;
  for (uint64_t key = 1; key <= kKeys; ++key) {
    send(a_, {1, key});
    wait(kBetweenLapses);
  }
  wait();
  for (uint64_t key = 1; key <= kKeys; ++key) {
    a_->claim({1, key}, 0);
    a_->append({1, key}, 0, true_token({1, key}, 0), Finish::kStop);
    send(b_, {2, kKeys + key}, {{1, key}});
  }
  wait();
  if (deletes) lapses_at = network_.now() + kErasuresLife;
  for (uint64_t key = 1; key <= kKeys; ++key) {
    a_->close({1, key});
    b_->close({2, kKeys + key});
    if (deletes) key % 2 == 0 ? delete_alone({1, key}) : delete_with_follow_ups({1, key});
    wait(kBetweenLapses);
  }

  std::set<StreamId> acknowledged;
  a_.on_view = [&](const RecordView& view) {
    if (!acknowledged.insert(view.id).second || view.id.high != 1) return;
    network_.after(0, [this, id = view.id] { send(a_, {3, 2 * kKeys + id.low}, {id}); });
  };
  wait(lapses_at - network_.now() - kKeys / 2 * kStep);
  for (uint64_t key = 1; key <= kKeys; ++key) {
    send(a_, {1, key});
    wait(kBetweenLapses + kStep);
  }
  wait(4 * kSecond);
  a_.on_view = nullptr;
  EXPECT_FALSE(acknowledged.empty());
  EXPECT_FALSE(acknowledged.contains({1, 1}));
  for (const StreamId& id : acknowledged) EXPECT_EQ(open(c_, id), std::nullopt) << id.high << ' ' << id.low;
  // A retry that meets an expiry does not prolong it.
  for (uint64_t key = 1; key <= kKeys && !deletes; ++key) {
    if (!acknowledged.contains({1, key})) acknowledge({1, key});
  }
}

INSTANTIATE_TEST_SUITE_P(SecondLives, RetriesAroundALapse,
                         testing::Combine(testing::Bool(), testing::Values(1, 3),
                                          testing::Values(-100 * kMillisecond, 0, 100 * kMillisecond)));

// Both dates of a DELETE are fixed before the key is free, however late its orders are carried out.
class LateOrders : public SecondLives, public testing::WithParamInterface<Micros> {
 protected:
  EraseOutcome await(const std::function<void(EraseDone)>& begin) {
    std::optional<EraseOutcome> outcome;
    begin([&](EraseOutcome given) { outcome = given; });
    EXPECT_TRUE(network_.run_until([&] { return outcome.has_value(); }));
    return outcome.value_or(EraseOutcome{});
  }

  // Each step may be the last before the key's second stream. That comes as soon as it can.
  void begin_second_life() {
    const auto is_acknowledged = [this] { return a_.replica().view(kId).has_value(); };
    const Micros began = network_.now();
    while (a_->is_gone(kId, 0) || a_->holds(kId)) wait(10 * kMillisecond);
    send(a_, kId);
    ASSERT_TRUE(network_.run_until(is_acknowledged));
    ASSERT_GT(network_.now(), began + kRetention / 2);
    a_->close(kId);
    acknowledge(kFollowUp, {kId});
  }

  void expect_second_life_kept() {
    wait(5 * kSecond);
    for (const auto& member : members_) {
      for (const StreamId& id : {kId, kFollowUp}) EXPECT_EQ(open(*member, id), std::nullopt) << id.low;
    }
  }
};

TEST_P(LateOrders, ToEraseFollowUpsSpareTheSecondStreams) {
  acknowledge(kId);
  wait(GetParam());
  const Micros bound = await([&](EraseDone done) { c_->erase(0, kId, std::move(done)); }).covers_before_wall;
  begin_second_life();
  const EraseOutcome late =
      await([&](EraseDone done) { c_->erase_follow_ups(0, {kId}, std::move(done), bound); });
  EXPECT_TRUE(late.limit);
  expect_second_life_kept();
}

TEST_P(LateOrders, ToEraseTheStreamSpareTheSecondOne) {
  acknowledge(kId);
  wait(GetParam());
  const Micros valid_until = c_->end_of_validity_for(kId);
  delete_alone(kId);
  begin_second_life();
  EXPECT_FALSE(await([&](EraseDone done) { c_->erase(0, kId, std::move(done), valid_until); }).saved);
  expect_second_life_kept();
}

TEST_P(LateOrders, ThatASuspensionInterruptsSpareTheSecondStreams) {
  network_.set_delay({.least = 10 * kMillisecond});
  acknowledge(kId);
  wait(GetParam());
  const Micros bound = await([&](EraseDone done) { c_->erase(0, kId, std::move(done)); }).covers_before_wall;
  c_->erase(0, kId, [](EraseOutcome) {}, c_->end_of_validity_for(kId));
  c_->erase_follow_ups(0, {kId}, [](EraseOutcome) {}, bound);
  wait(15 * kMillisecond);
  network_.suspend(c_.node);
  wait(kSecond);
  delete_alone(kId);
  wait();
  begin_second_life();
  network_.resume(c_.node);
  network_.set_wall_error(c_.node, 0);
  expect_second_life_kept();
}

INSTANTIATE_TEST_SUITE_P(SecondLives, LateOrders, testing::Values(0, kSecond, 20 * kSecond));

// c is cut off at any moment of an order. The key is sent until it begins a stream, and then c returns.
enum class Target { kKeptStream, kExpiredStream, kOwner };
class BrokenOffOrders : public SecondLives, public testing::WithParamInterface<std::tuple<Target, Micros>> {};

TEST_P(BrokenOffOrders, SpareTheSecondStream) {
  const auto [what, cut_after] = GetParam();
  network_.set_delay({.least = 10 * kMillisecond});
  acknowledge(kId);
  a_->open(kId);
  wait();
  a_->claim(kId, 0);
  a_->append(kId, 0, true_token(kId, 0), Finish::kStop);
  wait();
  a_->close(kId);
  wait(what == Target::kExpiredStream ? kRetention + kSecond : kRetention - 5 * kSecond);
  const auto ignore = [](EraseOutcome) {};
  what == Target::kOwner ? c_->erase_before(0, c_->wall(), ignore)
                         : c_->erase(0, kId, ignore, c_->end_of_validity_for(kId));
  wait(cut_after);
  network_.isolate(c_.node);
  wait(kErasuresLife - kRetention + 5 * kSecond);
  for (int tries = 0; !a_.replica().view(kId); ++tries) {
    ASSERT_LT(tries, 20);
    send(a_, kId);
    wait(4 * kSecond);
  }
  a_->close(kId);
  network_.heal();
  wait(3 * kSecond);
  for (const auto& member : members_) EXPECT_EQ(open(*member), std::nullopt);
}

INSTANTIATE_TEST_SUITE_P(SecondLives, BrokenOffOrders,
                         testing::Combine(testing::Values(Target::kKeptStream, Target::kExpiredStream,
                                                          Target::kOwner),
                                          testing::Range<Micros>(0, 100 * kMillisecond, 7 * kMillisecond)));

TEST_F(SecondLives, KeepTheirFollowUpsWhenAMemberReturnsWithTheFirstOnesErasure) {
  follow_the_second_stream_without_c();
  start_c_while_nobody_knows_the_time();
  for (const auto& member : members_) EXPECT_EQ(open(*member, kFollowUp), std::nullopt);
}

TEST_F(SecondLives, KeepTheirFollowUpsIfOnlyTheFirstOnesDeleteTookThem) {
  follow_the_second_stream_without_c();
  wait(kDeadline + kSecond);
  delete_alone(kId);
  wait();
  start_c_while_nobody_knows_the_time();
  for (const auto& member : members_) EXPECT_EQ(open(*member, kFollowUp), std::nullopt);
}

}  // namespace
}  // namespace moehub
