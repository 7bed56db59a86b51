// What a member that falls behind its peers, or runs ahead of them, does to itself and to them.

#include "unit/streams/group_fixture.h"

namespace moehub {
namespace {

using Lagging = GroupFixture;

TEST_F(Lagging, RequestsThatPileUpBehindASlowWriteAreSplitAmongCommits) {
  constexpr uint64_t kRequests = 120;
  const auto stored = [&] {
    return std::ranges::count(c_.disk.contents, static_cast<char>(KeyKind::kOrigin),
                              [](const auto& entry) { return entry.first[0]; });
  };
  c_.disk.hung = true;
  for (uint64_t number = 0; number < kRequests; ++number) {
    Request request = make_request(a_->wall(), kMaxTokens);
    request.presentation.resize(1 << 20);
    a_->create({2, number}, std::move(request), false);
    ASSERT_TRUE(network_.run_until([&] { return a_.replica().view({2, number}).has_value(); }));
  }
  c_.disk.hung = false;
  for (int64_t before = 0; before < static_cast<int64_t>(kRequests); before = stored()) {
    ASSERT_TRUE(network_.run_until([&] { return stored() > before; }));
    EXPECT_LE(stored() - before, 64);
  }
}

TEST_F(Lagging, APollDoesNotWaitForTokensThatWentWithAPeer) {
  create(a_);
  drive(a_, 5);
  ASSERT_EQ(open(b_), std::nullopt);
  for (SimMember* peer : {&b_, &c_}) mute(a_, *peer);
  drive(a_, 10);
  const auto longest_copy = [&] {
    const uint64_t question = b_->ask_if_running(kId);
    wait(20 * kMillisecond);
    EXPECT_TRUE(b_->was_running_at(kId, question));
    return b_->longest_copy(kId, question);
  };
  ASSERT_EQ(longest_copy(), 10);
  a_.crash();
  EXPECT_EQ(longest_copy(), 5);
}

}  // namespace
}  // namespace moehub
