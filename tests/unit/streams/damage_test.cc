#include "unit/streams/group_fixture.h"

namespace moehub {
namespace {

class Damage : public GroupFixture {
 protected:
  void finish(const StreamId& id = kId) {
    create(a_, id);
    drive(a_, kMaxTokens, id);
    a_->close(id);
    wait();
  }
};

TEST_F(Damage, AReadThatFindsItLeadsToARepair) {
  finish();
  const auto whole = b_.disk.contents.at(key_of(KeyKind::kOrigin, kId));
  b_.disk.bad_keys = {key_of(KeyKind::kOrigin, kId)};
  b_->open(kId);
  wait();
  EXPECT_EQ(b_.restarts, 1);
  EXPECT_TRUE(b_->health().current);
  EXPECT_EQ(b_->health().damage, "");
  EXPECT_NE(b_->health().damaged_wall, 0);
  EXPECT_EQ(b_.disk.contents.at(key_of(KeyKind::kOrigin, kId)), whole);
  EXPECT_EQ(open(b_), std::nullopt);
}

TEST_F(Damage, ABodyThatIsSilentlyMissingCountsToo) {
  finish();
  b_.disk.contents.erase(key_of(KeyKind::kFinished, kId));
  b_->open(kId);
  wait();
  EXPECT_EQ(open(b_), std::nullopt);
  EXPECT_EQ(saved(b_), kMaxTokens);
}

TEST_F(Damage, ASalvagedStoreIsNotTrustedUntilEveryPeerHasFilledIt) {
  c_.crash();
  const auto before = b_.disk.contents;
  create(a_);
  cancel(a_);
  a_.crash();
  c_.start();
  b_.disk.left_at_reopening = before;
  b_.store().scan_for_damage();
  wait();
  for (int starts = 0; starts < 2; ++starts) {
    EXPECT_TRUE(b_->health().disk_suspect);
    EXPECT_FALSE(b_->health().current);
    EXPECT_EQ(open(b_), OpenFailure::kUnavailable);
    restart(b_);
    wait();
  }
  a_.start();
  wait();
  ASSERT_EQ(open(b_), std::nullopt);
  EXPECT_EQ(ending(b_), Finish::kCancelled);
}

TEST_F(Damage, APeersHeaderInASalvagedStoreIsNoReasonToRefuseIt) {
  finish();
  b_.disk.left_at_reopening = a_.disk.contents;
  b_.store().scan_for_damage();
  wait();
  EXPECT_TRUE(b_->health().current);
  EXPECT_EQ(open(b_), std::nullopt);
}

TEST_F(Damage, AWipedMemberCatchesUpBesideADamagedOne) {
  for (uint64_t n = 0; n < 40; ++n) finish({2, n});
  for (uint64_t n = 0; n < 40; n += 3) b_.disk.bad_keys.insert(key_of(KeyKind::kFinished, StreamId{2, n}));
  wipe(a_);
  wait();
  for (const auto& member : members_) {
    EXPECT_TRUE(member->replica().health().current);
    EXPECT_EQ(stored_lengths(member->disk).size(), 40);
  }
}

TEST_F(Damage, SalvageLeavesNoPartOfALostRecord) {
  finish();
  a_.crash();
  c_.crash();
  b_.disk.bad_keys = {key_of(KeyKind::kEnded, kId)};
  restart(b_);
  wait();
  EXPECT_THAT(
      b_.disk.contents,
      testing::ElementsAre(testing::Key(key_of(KeyKind::kVersion)), testing::Key(key_of(KeyKind::kHeader)),
                           testing::Key(testing::StartsWith(key_of(KeyKind::kLedger)))));
}

TEST_F(Damage, AKindOfKeyThatALaterReleaseWroteIsNoneAndSurvivesASalvage) {
  finish();
  b_.crash();
  b_.disk.contents["u-row"] = {1, 2, 3};
  b_.start();
  wait();
  EXPECT_EQ(b_.restarts, 0);
  b_.disk.bad_keys = {key_of(KeyKind::kEnded, kId)};
  restart(b_);
  wait();
  EXPECT_TRUE(b_->health().current);
  EXPECT_THAT(b_.disk.contents["u-row"], testing::ElementsAre(1, 2, 3));
}

TEST(LoneMember, RefusesADamagedStoreUntilTheLossIsDeclared) {
  SimNetwork network;
  const auto members = make_members(network, 1, {});
  SimMember& member = *members[0];
  member.start();
  for (uint64_t n = 0; n < 2; ++n) member->create({2, n}, make_request(member->wall(), 5), false);
  network.run_for(kSecond);
  member.crash();
  member.disk.bad_keys = {key_of(KeyKind::kOrigin, StreamId{2, 0})};
  const auto before = member.disk.contents;
  member.start();
  network.run_for(5 * kSecond);
  EXPECT_THAT(member->health().store_error, testing::HasSubstr("damaged"));
  EXPECT_EQ(member.disk.contents, before);

  ASSERT_TRUE(member->declare_lost(member.node));
  network.run_for(kSecond);
  EXPECT_TRUE(member->health().current);
  EXPECT_FALSE(member->holds({2, 0}));
  EXPECT_TRUE(member->holds({2, 1}));
}

}  // namespace
}  // namespace moehub
