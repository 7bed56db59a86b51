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

}  // namespace
}  // namespace moehub
