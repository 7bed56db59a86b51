#include "unit/streams/group_fixture.h"

namespace moehub {
namespace {

class KeyClaims : public GroupFixture {
 protected:
  void search(SimMember& member, uint64_t digest, uint32_t epoch) {
    member->find_keyed({.id = {digest, epoch}, .digest = digest, .epoch = epoch},
                       [=, this](const FindOutcome& outcome) {
                         ASSERT_TRUE(outcome.answered);
                         if (!outcome.has_rival) free_to_save_.push_back(epoch);
                       });
  }

  std::vector<uint32_t> free_to_save_;
};

TEST_F(KeyClaims, OfTwoEpochsThatSearchAtOnceAtMostOneMaySave) {
  search(a_, 7, 2);
  search(b_, 7, 3);
  wait();
  EXPECT_LE(free_to_save_.size(), 1);
}

TEST_F(KeyClaims, AClaimHoldsUpOnlyItsKeyUnderOtherEpochsAndLapses) {
  for (const auto& [digest, epoch] : {std::pair(7, 2), {7, 3}, {7, 2}, {8, 4}}) {
    search(epoch == 2 ? a_ : b_, digest, epoch);
    wait();
  }
  wait(ReplicaOptions{}.longest_delay);
  search(b_, 7, 3);
  wait();
  EXPECT_THAT(free_to_save_, testing::ElementsAre(2, 2, 4, 3));
}

}  // namespace
}  // namespace moehub
