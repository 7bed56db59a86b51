#include "api/keys/keeper.h"

#include <gtest/gtest.h>

#include "support/sim_network.h"

namespace moehub {
namespace {

class EmptyDisk final : public KeyHost {
 public:
  State state() const override { return {.ready = is_read, .is_new = is_read, .was_suspect = is_read}; }
  uint64_t version() const override { return 0; }
  std::vector<KeyFact> facts() override { return {}; }
  void save(const std::vector<KeyFact>& /*facts*/, std::function<void(bool)> /*done*/) override {}
  std::set<OwnerId> owners_of_streams() const override { return {}; }
  std::vector<GroupFact> census() const override { return groups; }
  bool has_read_census() const override { return is_read; }
  void alarm_workers(Micros /*until*/) override {}
  std::vector<WorkerWord> workers() const override { return {}; }

  bool is_read = false;
  std::vector<GroupFact> groups;
};

// The only coordinator of one of two new groups. The other speaks once, and dies.
class NewGroup : public testing::Test {
 protected:
  NewGroup() {
    lane_.add(keeper_);
    network_.run_for(100 * kMillisecond);
    disk_.is_read = true;
    network_.run_for(kSecond);
  }

  void hear_vouch_as_of(Micros time) {
    network_.lane(Address::of(kOther))
        .send(lane_.self(), KeyFactsTold{.asked_at = lane_.now(), .complete_ago = lane_.now() - time});
    network_.run_for(10 * kSecond);
  }

  void hear_of(std::vector<ExhaustedGroup> groups) {
    network_.run_for(kSecond);
    network_.lane(Address::of(kOther))
        .send(lane_.self(), KeyFactsTold{.asked_at = lane_.now(), .exhausted = std::move(groups)});
    network_.run_for(kSecond);
  }

  static constexpr NodeId kSelf = 1;
  static constexpr NodeId kOther = 2;
  SimNetwork network_{1};
  SimLane& lane_ = network_.lane(Address::of(kSelf));
  const Micros started_at_ = lane_.now();
  EmptyDisk disk_;
  KnownFacts known_;
  KeyKeeper keeper_{known_, disk_,
                    GroupTable{.groups = {{.group = 0, .coordinators = {{.node = kSelf}}},
                                          {.group = 1, .coordinators = {{.node = kOther}}}}},
                    lane_, lane_};
};

TEST_F(NewGroup, ThatHasServedUsersGoesOnWithoutTheOthers) {
  hear_vouch_as_of(started_at_ + 50 * kMillisecond);
  EXPECT_GT(known_.complete_at, lane_.now() - kKeyLease);
}

TEST_F(NewGroup, WaitsForEveryGroupOfItsCensusAndOfAnothersUntilThatIsForgotten) {
  disk_.groups = {{.group = 2}};
  hear_of({{1, 0}});
  EXPECT_EQ(known_.complete_at, 0);
  hear_of({{1, 0}, {2, 0}, {3, kNever}});
  EXPECT_EQ(known_.complete_at, 0);
  disk_.groups.push_back({.group = 3, .generation = 2});
  network_.run_for(kSecond);
  EXPECT_NE(known_.complete_at, 0);
}

TEST_F(NewGroup, TakesNoVouchFromBeforeItsStart) {
  hear_vouch_as_of(started_at_ - 1);
  EXPECT_EQ(known_.complete_at, 0);
}

}  // namespace
}  // namespace moehub
