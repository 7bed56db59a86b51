// Records that hold a copy of other streams' text.

#include "streams/erasure/bars.h"
#include "unit/streams/group_fixture.h"

namespace moehub {
namespace {

using Ids = std::vector<StreamId>;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Optional;

class FollowUps : public GroupFixture {
 protected:
  static constexpr StreamId kSource{9, 9};  // of another group, or expired
  static constexpr StreamId kThird{3, 3};

  static void submit(SimMember& member, const StreamId& id, Ids sources, OwnerId owner = 0) {
    Request request = make_request(member->wall(), kMaxTokens);
    request.owner = owner;
    request.sources = std::move(sources);
    member->create(id, request, false);
  }
  void follow(SimMember& member, const StreamId& id, Ids sources, OwnerId owner = 0) {
    submit(member, id, std::move(sources), owner);
    ASSERT_TRUE(network_.run_until([&] { return member.replica().view(id).has_value(); }));
  }

  std::optional<Ids> find(SimMember& member, const StreamId& source = kSource,
                          const std::optional<DeleteTicket>& bar = {}) {
    std::optional<std::optional<Ids>> found;
    member->find_follow_ups({.sources = {source}, .ticket = bar},
                            [&](std::optional<Ids> ids) { found.emplace(std::move(ids)); });
    EXPECT_TRUE(network_.run_until([&] { return found.has_value(); }));
    return found.value_or(std::nullopt);
  }

  DeleteTicket bar_of(const StreamId& source) { return a_->ticket_for(0, source, 0).value().value(); }

  void expect_saved(const std::function<void(EraseDone)>& begin) {
    std::optional<EraseOutcome> outcome;
    begin([&](EraseOutcome done) { outcome = done; });
    EXPECT_TRUE(network_.run_until([&] { return outcome.has_value(); }) && outcome->saved);
  }
  void erase_follow_ups(SimMember& member, const StreamId& source = kSource) {
    expect_saved([&](EraseDone done) { member->erase_follow_ups(0, {source}, std::move(done)); });
  }

  void expect_on_no_disk(const StreamId& id) {
    wait();
    for (const auto& member : members_) EXPECT_FALSE(stored_lengths(member->disk).contains(id));
  }
};

TEST_F(FollowUps, AreFoundWhetherRunningOrEndedAndAfterARestart) {
  follow(a_, kId, {kSource});
  drive(a_, kMaxTokens);
  a_->close(kId);
  follow(b_, kThird, {kId, kSource});
  follow(b_, {4, 4}, {kSource}, /*owner=*/7);
  follow(b_, {5, 5}, {{8, 8}});
  wait();
  for (const auto& member : members_) restart(*member);
  wait();
  EXPECT_THAT(find(c_), Optional(ElementsAre(kId, kThird)));
  EXPECT_THAT(find(c_, kId), Optional(ElementsAre(kThird)));
  EXPECT_THAT(find(c_, kThird), Optional(IsEmpty()));
}

TEST_F(FollowUps, AreFoundByAMemberThatMissedThem) {
  network_.isolate(c_.node);
  follow(a_, kId, {kSource});
  a_.crash();
  network_.heal();
  EXPECT_THAT(find(c_), Optional(ElementsAre(kId)));
}

TEST_F(FollowUps, AreNotListedByAMemberThatMissedTheirErasure) {
  follow(a_, kId, {kSource});
  wait();
  network_.isolate(c_.node);
  expect_saved([&](EraseDone done) { a_->erase(0, kId, std::move(done)); });
  a_.crash();
  network_.heal();
  EXPECT_THAT(find(c_), Optional(IsEmpty()));
}

TEST_F(FollowUps, AreNotVouchedForByAnEmptyDisk) {
  network_.isolate(c_.node);
  follow(a_, kId, {kSource});
  a_.crash();
  wipe(b_);
  network_.heal();
  wait();
  EXPECT_EQ(find(c_), std::nullopt);
}

TEST_F(FollowUps, AreFoundAndErasedAfterARestartWithAPeerAway) {
  follow(a_, kId, {kSource});
  wait();
  a_.crash();
  restart(b_);
  wait();
  EXPECT_THAT(find(b_), Optional(ElementsAre(kId)));
  erase_follow_ups(b_);
  EXPECT_EQ(open(c_), OpenFailure::kNoSuchStream);
}

TEST_F(FollowUps, GoWithTheirSourceAndNothingElseDoes) {
  follow(a_, kId, {kSource});
  drive(a_, kMaxTokens);
  follow(b_, kThird, {kId, kSource});
  follow(b_, {4, 4}, {kSource}, /*owner=*/7);
  follow(b_, {5, 5}, {{8, 8}});
  erase_follow_ups(c_);
  for (const auto& member : members_) {
    for (const StreamId& id : {kId, kThird}) EXPECT_EQ(open(*member, id), OpenFailure::kNoSuchStream);
    for (const StreamId& id : Ids{{4, 4}, {5, 5}}) EXPECT_EQ(open(*member, id), std::nullopt);
  }
  expect_on_no_disk(kId);
  expect_on_no_disk(kThird);
}

TEST_F(FollowUps, StayIfOnlyTheirSourceIsErased) {
  follow(a_, kId, {kSource});
  expect_saved([&](EraseDone done) { a_->erase(0, kSource, std::move(done)); });
  wait();
  EXPECT_EQ(open(b_), std::nullopt);
}

TEST_F(FollowUps, ThatComeAfterTheErasureAreRefusedEvenByAMemberThatMissedIt) {
  for (SimMember* peer : {&a_, &b_})
    peer->muted = {{c_.node, Erasures::kKind}, {c_.node, RecordChanges::kKind}};
  erase_follow_ups(a_);
  submit(c_, kId, {kSource});
  wait(kSecond);
  EXPECT_FALSE(c_->view(kId));
  for (SimMember* peer : {&a_, &b_}) peer->muted.clear();
  wait();
  EXPECT_EQ(c_.failures.at(kId), OpenFailure::kNoSuchStream);
  expect_on_no_disk(kId);
}

TEST_F(FollowUps, ThatComeAfterTheErasureAreNotSavedByADiskThatHasForgottenIt) {
  network_.isolate(a_.node);
  erase_follow_ups(b_);
  b_.crash();
  wipe(c_);
  network_.heal();
  wait();
  create(a_, kThird);
  submit(a_, kId, {kSource});
  wait(ReplicaOptions{}.open_timeout + kSecond);
  EXPECT_TRUE(a_.failures.contains(kId));
  EXPECT_NE(open(c_), std::nullopt);
  b_.start();
  expect_on_no_disk(kId);
}

// c never holds the follow-up, and a never hears of the erasure by repair.
TEST_F(FollowUps, AreNotShownByAMemberThatMissedTheErasure) {
  mute(a_, c_);
  mute(b_, c_);
  follow(a_, kId, {kSource});
  drive(a_, kMaxTokens);
  a_->close(kId);
  wait();
  network_.isolate(a_.node);
  b_.muted.emplace(a_.node, Erasures::kKind);
  erase_follow_ups(b_);
  b_.crash();
  mute(c_, a_);
  network_.heal();
  wait();
  ASSERT_TRUE(a_->holds(kId));
  EXPECT_NE(open(a_), std::nullopt);
  expect_on_no_disk(kId);
}

TEST_F(FollowUps, AreNotAcknowledgedWhileBarredAndAreAgainOnceThatIsLifted) {
  const DeleteTicket bar = bar_of(kSource);
  EXPECT_THAT(find(a_, kSource, bar), Optional(IsEmpty()));
  follow(b_, kThird, {kSource}, /*owner=*/7);
  submit(c_, kId, {kSource});
  wait(ReplicaOptions{}.open_timeout + kSecond);
  EXPECT_TRUE(c_.failures.contains(kId));
  a_->bars()->lift(bar, /*has_erased=*/false);
  follow(c_, {4, 4}, {kSource});
}

TEST_F(FollowUps, ThatRaceWithABarAreEitherListedOrNeverAcknowledged) {
  std::set<bool> outcomes;
  for (uint64_t round = 1; round <= 240; ++round) {
    const StreamId source{round, 0};
    const StreamId id{round, 1};
    // From well before the search until after its bar is saved.
    network_.after(static_cast<Micros>(round) * 20,
                   [=, this] { submit(*members_[round % 3], id, {source}); });
    wait(1220);
    const DeleteTicket bar = bar_of(source);
    const bool listed = !find(a_, source, bar).value().empty();
    if (listed) a_->bars()->lift(bar, /*has_erased=*/false);
    wait(kSecond);
    EXPECT_EQ(members_[round % 3]->replica().view(id).has_value(), listed) << round;
    outcomes.insert(listed);
  }
  EXPECT_EQ(outcomes.size(), 2);
}

TEST_F(FollowUps, ThatABarHasKeptOutAreErasedThoughAMemberWithTheBarDies) {
  for (const SimMember* peer : {&b_, &c_}) a_.muted.emplace(peer->node, RecordCopies::kKind);
  submit(a_, kId, {kSource});
  ASSERT_TRUE(network_.run_until([&] { return a_.replica().holds(kId); }));
  EXPECT_THAT(find(c_, kSource, bar_of(kSource)), Optional(IsEmpty()));
  b_.crash();
  a_.muted.clear();
  erase_follow_ups(c_);
  b_.start();
  expect_on_no_disk(kId);
  EXPECT_TRUE(a_.failures.contains(kId));
}

TEST_F(FollowUps, TheirErasuresDoNotCountAsUnknownIds) {
  Ids sources;
  for (uint64_t source = 0; source < 10'001; ++source) sources.push_back({7, source});
  expect_saved([&](EraseDone done) { a_->erase_follow_ups(0, sources, std::move(done)); });
  expect_saved([&](EraseDone done) { a_->erase(0, kId, std::move(done)); });
}

}  // namespace
}  // namespace moehub
