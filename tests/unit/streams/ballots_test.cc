#include "unit/streams/group_fixture.h"

namespace moehub {
namespace {

class Voting : public GroupFixture {
 protected:
  static constexpr Micros kSlowCommit = 2 * kSecond;

  static void slow_down(SimMember& member) {
    member.disk.min_latency = kSlowCommit * 3 / 4;
    member.disk.max_latency = kSlowCommit;
  }

  // The longest that any of a few cancels takes.
  Micros cancel_some_at(SimMember& member, const std::function<void()>& fault) {
    constexpr uint64_t kStreams = 60;
    for (uint64_t n = 0; n < kStreams; ++n) create(member, {2, n});
    wait();
    fault();
    wait();
    Micros longest = 0;
    for (uint64_t n = 0; n < kStreams; ++n) {
      const Micros began = network_.now();
      member->end({2, n}, Finish::kCancelled);
      network_.run_until([&] { return member.replica().view({2, n})->ending == Finish::kCancelled; },
                         30 * kSlowCommit);
      longest = std::max(longest, network_.now() - began);
    }
    return longest;
  }
};

TEST_F(Voting, ACancelWaitsForASlowPeerThatItNeeds) {
  EXPECT_LT(cancel_some_at(a_, [&] { c_.crash(), slow_down(b_); }), 5 * kSlowCommit);
}

TEST_F(Voting, ACancelAtASlowMemberThatIsNeededIsDecided) {
  EXPECT_LT(cancel_some_at(b_, [&] { c_.crash(), slow_down(b_); }), 5 * kSlowCommit);
}

TEST_F(Voting, ACancelIsDecidedWhenEveryDiskIsSlow) {
  EXPECT_LT(cancel_some_at(a_, [&] { slow_down(a_), slow_down(b_), slow_down(c_); }), 8 * kSlowCommit);
}

TEST_F(Voting, TwoFastMembersDecideASlowOnesCancel) {
  EXPECT_LT(cancel_some_at(c_, [&] { slow_down(c_); }), kSlowCommit / 4);
}

TEST_F(Voting, AnEndingSendsNeitherTheRequestNorTheAnswerAgain) {
  constexpr uint32_t kLength = 50'000;
  Request request = make_request(a_->wall(), 2 * kLength);
  request.generation.prompt.resize(kLength);
  a_->create(kId, request, false);
  wait();
  for (uint32_t index = 0; index < kLength; ++index)
    a_->append(kId, index, true_token(kId, index), Finish::kNone);
  wait();
  size_t bytes = 0;
  network_.on_send = [&](Address /*to*/, const Envelope& envelope) { bytes += envelope.body.size(); };
  cancel(a_);
  network_.on_send = nullptr;
  ASSERT_EQ(open(b_), std::nullopt);
  EXPECT_EQ(ending(b_), Finish::kCancelled);
  EXPECT_EQ(b_->view(kId)->request.generation, request.generation);
  EXPECT_LT(bytes, kLength);
}

}  // namespace
}  // namespace moehub
