// Text that has been erased, or has had its time, while disks are slow, damaged or switched off.

#include "unit/streams/group_fixture.h"

namespace moehub {
namespace {

class LingeringText : public GroupFixture {
 protected:
  static constexpr Micros kRetention = 60 * kSecond;

  LingeringText() : GroupFixture({.retention = kRetention}) { create(a_); }

  static bool logs_its_tokens(const SimMember& member) {
    return std::ranges::any_of(member.disk.contents, [](const auto& stored) {
      LogEntry slot;
      return stored.first.starts_with(key_of(KeyKind::kLog)) && tagged::decode(stored.second, slot) &&
             std::ranges::count(slot.runs.runs, kId, &TokenRun::id) > 0;
    });
  }

  void stop_all_for(Micros outage) {
    for (const auto& member : members_) member->crash();
    wait(outage);
    for (const auto& member : members_) member->start();
    wait();
  }
};

// The parameter is the second of the erasure, and covers a whole round.
class ErasedText : public LingeringText, public testing::WithParamInterface<uint32_t> {};
INSTANTIATE_TEST_SUITE_P(, ErasedText, testing::Range(5U, 15U));

TEST_P(ErasedText, LeavesTheLogOfASlowDiskIn20SecondsWhileManyStreamsRun) {
  constexpr uint64_t kStreams = 400;
  for (uint64_t n = 0; n < kStreams; ++n) create(a_, {2, n});
  c_.disk.min_latency = c_.disk.max_latency = kSecond / 2;
  for (uint32_t second = 0; second < GetParam() + 20; ++second) {
    for (uint64_t n = 0; n < kStreams; ++n) a_->append({2, n}, second, 1, Finish::kNone);
    if (second == GetParam() - 3) drive(a_, 5);
    if (second == GetParam()) {
      ASSERT_TRUE(logs_its_tokens(c_));
      a_->erase(0, kId, [](EraseOutcome) {});
    }
    wait(kSecond);
  }
  EXPECT_FALSE(logs_its_tokens(c_));
  EXPECT_EQ(c_.disk.erasures_since_purge, 0);
}

TEST_F(LingeringText, ADiskThatHasLostAnErasureDoesNotLetASlowReaderGoOn) {
  const Micros created_wall = a_->created_wall_of(kId).value();
  c_.crash();
  a_->erase(0, kId, [](EraseOutcome) {});
  wait();
  a_.crash();
  wipe(b_);
  c_.start();
  wait(4 * kSecond);
  EXPECT_NE(b_->how_far_erased(kId, 0, created_wall), Erased::kNo);
  create(c_, {2, 2});
  EXPECT_EQ(b_->how_far_erased({2, 2}, 0, c_->created_wall_of({2, 2}).value()), Erased::kNo);
}

// The disks are the same as if their last sync had hung, so that nobody could read the answer.
TEST_F(LingeringText, AnOutageJustAfterAnEndingKeepsTheAnswerForOneMoreRetention) {
  drive(a_, kMaxTokens - 1);
  for (const auto& member : members_) member->disk.min_latency = member->disk.max_latency = 20 * kMillisecond;
  a_->append(kId, kMaxTokens - 1, 1, Finish::kLength);
  ASSERT_TRUE(network_.run_until([&] { return ending(a_) == Finish::kLength; }));
  stop_all_for(2 * kRetention);
  ASSERT_EQ(open(a_), std::nullopt);
  EXPECT_EQ(saved(a_), kMaxTokens);
  a_->close(kId);
  wait(kRetention + kSecond);
  for (const auto& member : members_) EXPECT_EQ(open(*member), OpenFailure::kNoSuchStream);
}

TEST_F(LingeringText, ButALastTokenThatWaitsForStalledDisksBeginsNone) {
  drive(a_, kMaxTokens - 1);
  b_.disk.hung = c_.disk.hung = true;
  drive(a_, kMaxTokens);
  wait(2 * kRetention);
  b_.disk.hung = c_.disk.hung = false;
  wait();
  for (const auto& member : members_) EXPECT_EQ(open(*member), std::nullopt);
}

TEST_F(LingeringText, ButALastTokenThatOnlyOneMemberHadBeginsNone) {
  drive(a_, kMaxTokens - 1);
  b_.crash();
  c_.crash();
  drive(a_, kMaxTokens);
  stop_all_for(2 * kRetention);
  for (const auto& member : members_) EXPECT_EQ(open(*member), std::nullopt);
}

}  // namespace
}  // namespace moehub
