#include "net/identity.h"

#include <gtest/gtest.h>

namespace moehub {
namespace {

class AnotherModel : public testing::Test {
 protected:
  bool is_let_in(Lane lane = kControlLane) const {
    const Hello hello{peer_, 1, Address::of(node_id_of("b"), lane), Address::of(node_id_of("a"), lane)};
    return check_hello(encode_hello(hello), self_).has_value();
  }

  Identity self_{.name = "a", .model_fingerprint = 1, .group = 0, .layout = "x", .is_coordinator = true};
  Identity peer_{.name = "b", .model_fingerprint = 2, .group = 0, .layout = "x", .is_coordinator = true};
};

TEST_F(AnotherModel, IsLetInFromAnotherGroupButNotAsASpare) {
  EXPECT_FALSE(is_let_in());
  peer_.group = 1;
  EXPECT_TRUE(is_let_in());
  peer_.group.reset();
  EXPECT_FALSE(is_let_in());
}

TEST_F(AnotherModel, MaySaveWithAGroupThatLacksWorkersButNotComputeWithIt) {
  self_.lacks_workers = true;
  EXPECT_TRUE(is_let_in());
  EXPECT_TRUE(is_let_in(kFirstApiLane));
  EXPECT_FALSE(is_let_in(kFirstHubLane));
  peer_.is_coordinator = false;
  EXPECT_FALSE(is_let_in());
}

TEST(AnotherRelease, InStepLinksOnlyCoordinatorsAndNotTheirHubs) {
  const std::array<Lane, 3> lanes{kControlLane, kFirstHubLane, kFirstApiLane};
  for (uint32_t choice = 0; choice < 16 * lanes.size() * lanes.size(); ++choice) {
    const auto is_set = [&](int bit) { return (choice >> bit & 1) != 0; };
    const bool is_in_step = is_set(0);
    Identity self{.name = "a", .group = 0, .layout = "x", .is_coordinator = is_set(1)};
    Identity peer{.name = "b", .group = 0, .layout = "x", .is_coordinator = is_set(2)};
    (is_set(3) ? self : peer).protocol_version = kProtocolVersion + 1;
    (is_set(3) ? self : peer).oldest_in_step = is_in_step ? kProtocolVersion + 1 : 0;
    const Lane from = lanes[choice / 16 % lanes.size()];
    const Lane to = lanes[choice / 16 / lanes.size()];
    const auto is_let_in = [&] {
      const Hello hello{peer, 1, Address::of(node_id_of("b"), from), Address::of(node_id_of("a"), to)};
      return check_hello(encode_hello(hello), self).has_value();
    };
    const bool only_saves =
        self.is_coordinator && peer.is_coordinator && (from != kFirstHubLane || to != kFirstHubLane);
    EXPECT_EQ(is_let_in(), !is_in_step || only_saves) << choice;
    peer.group = 1;
    EXPECT_TRUE(is_let_in()) << choice;
  }
}

}  // namespace
}  // namespace moehub
