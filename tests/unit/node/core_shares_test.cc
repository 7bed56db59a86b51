#include "node/local/core_shares.h"

#include <gmock/gmock.h>

namespace moehub {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

const std::vector<NodeConfig> kNodes{{.name = "w0", .role = Role::kWorker},
                                     {.name = "c0", .role = Role::kCoordinator},
                                     {.name = "w1", .role = Role::kWorker}};

TEST(CoreShares, EachLaneGetsACoreThatNothingElseUses) {
  const std::vector<unsigned> cores{8, 9, 2, 3, 5, 6};
  EXPECT_THAT(share_cores(kNodes, cores),
              ElementsAre(Pair("c0", ElementsAre(2, 3, 5, 6)), Pair("w0", ElementsAre(8, 2, 3, 5, 6)),
                          Pair("w1", ElementsAre(9, 2, 3, 5, 6))));
}

TEST(CoreShares, TooFewCoresAreLeftToTheScheduler) {
  const std::vector<unsigned> cores{0, 1, 2, 3, 4};
  EXPECT_THAT(share_cores(kNodes, cores), IsEmpty());
}

}  // namespace
}  // namespace moehub
