#include "unit/streams/group_fixture.h"

namespace moehub {
namespace {

class KeyClaims : public GroupFixture {
 protected:
  void search(SimMember& member, uint64_t digest, uint32_t epoch) {
    search(member, {.id = {digest, epoch}, .digest = digest, .epoch = epoch});
  }
  void search(SimMember& member, const KeyQuery& query) {
    member->find_keyed(query, [=, this](const FindOutcome& outcome) {
      ASSERT_TRUE(outcome.answered);
      if (!outcome.has_rival) free_to_save_.push_back(query.epoch);
    });
  }

  std::vector<uint32_t> free_to_save_;
};

TEST_F(KeyClaims, OfTwoEpochsThatSearchAtOnceOneMaySave) {
  search(a_, 7, 2);
  search(b_, 7, 3);
  wait();
  EXPECT_EQ(free_to_save_.size(), 1);
}

TEST_F(KeyClaims, ReleasesThatGiveOneIdAreNoRivals) {
  for (const uint32_t epoch : {2, 3}) search(a_, {.id = kId, .digest = 7, .epoch = epoch});
  wait();
  EXPECT_THAT(free_to_save_, testing::ElementsAre(2, 3));
}

// Group 1 is asked. The first of each pair would save there, and the second in the first group of its list.
TEST_F(KeyClaims, OnlyTheLowerGroupDecidesBetweenTwoThatAskIt) {
  using Groups = std::vector<GroupId>;
  const std::vector<std::pair<Groups, Groups>> pairs{{{1, 0}, {0, 1}}, {{1}, {0, 1}}, {{1, 2}, {2, 1}}};
  for (uint32_t epoch = 0; const auto& [first, second] : pairs) {
    const uint64_t digest = epoch + 1;
    for (const Groups& groups : {first, second}) {
      ++epoch;
      search(a_, {.id = StreamId{0, epoch}.in_group(1), .digest = digest, .epoch = epoch, .groups = groups});
      wait();
    }
  }
  EXPECT_THAT(free_to_save_, testing::ElementsAre(1, 2, 3, 5));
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
